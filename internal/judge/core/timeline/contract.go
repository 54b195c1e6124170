// Package timeline publishes one predicate's verdicts in order. It is the only part of the judge that
// remembers anything of a predicate, and it serves every kind of rule.
//
// A kernel hands a Line the findings of each window. The line has each candidate tried, and waits where
// more events may change the answer. Under `for` it joins the witnesses into stretches, and in a storm it
// folds them. It fills the time between with spans. A line that is Idle can be dropped, so a predicate
// has no state unless something was found in the current second.
package timeline

import (
	"hash/fnv"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Patience is how long a violation waits for a relay or a proof, from when it is found.
const Patience = 5 * time.Second

// lesserPatience takes its place once the time of a violation has been waited for already. Both together stay under 10 s.
const lesserPatience = 3 * time.Second

// Unprovable is a Slack that no length makes up for.
const Unprovable = column.Dusk / 8

// Finding is a candidate for a violation, unless it has a Reason, or is Away, Ends, a Rename or a Lapse. W names its spells.
type Finding[W any] struct {
	// To is 0 if the finding lasts as long as its witness.
	From, To int64
	Witness  W
	// due is when a candidate's patience ends, and wait the result of its last trial if it waits.
	due  time.Duration
	wait trial.Result
	// Rename is as Ends, and goes on as another predicate.
	Rename *verdict.Predicate
	// Slack is by how much the labels at which its witness begins and ends may be wrong, if those are not its own events'.
	// A proof of a length must allow for that. With Unprovable, the witness is part of none.
	// That of a Rename is how long before it a new member had joined, which may have made the condition hold meanwhile.
	Slack int64
	// Message goes with the Reason.
	Message string
	// Reason makes the time uncertain, where no violation covers it.
	Reason verdict.Reason
	// Overrides makes it uncertain even there, and cuts stretches. What is in force at To must be found again.
	Overrides bool
	// Away says that the predicate does not exist from From to To, and has no spans there.
	Away bool
	// Ends marks the span before From as the predicate's last. It cuts off what violations cover, so a witness that goes on must be found again.
	Ends bool
	// Lapse says that a count may rise at From. Under `for`, if no witness lasts until then, its Court is asked whether it surely failed.
	Lapse bool
	// Adjoins says that the condition may have held since the witness before, though that has ended. With Ends, it may go on as another predicate.
	Adjoins bool
	// Spare says that its witness only helps to prove a length, since another covers its time. It replaces the spare before it.
	Spare bool
	// Known says that the candidate of a late line is one that the predicate's own line could find. It is not reported
	// again, but may be part of a stretch that is.
	Known bool
	// Late says that its time is published, and that it is being tried again.
	Late bool
	// Tentative says that it is tried only to learn what it lacks, so its court must remember nothing of that.
	Tentative bool
	// partial says that it is of a stretch that was long enough, and of which not all witnesses are tried again.
	partial bool
	// foreseen says that it has been tried before its turn. If it is Late, it then lacked nothing.
	foreseen bool
}

// Last returns the result of its last trial, if it has waited since.
func (f *Finding[W]) Last() trial.Result { return f.wait }

// Court is what a line needs of its kind of rule.
type Court[W any] interface {
	// Try tests a candidate, and may complete its witness. Unless it is patient, it settles for the best that is saved.
	// The intervals are in the order of the predicate's processes, and are valid until the next call.
	// One that has passed may have to wait for the witness before it, and is then tried again.
	Try(f *Finding[W], patient bool) (trial.Result, []*column.Interval)
	// Fetch asks for the memory that Try will read. It changes nothing.
	Fetch(w *W)
	// End returns the label at which the first of a witness's spells ends, and whether that may grow.
	End(w *W) (label int64, grows bool)
	// Parts appends the spells of a witness, in the order of Try's intervals.
	Parts(w *W, parts []Part) []Part
	// Lapse gives Refuted if the condition failed just before a finding, in whichever order the changes there came.
	// It leaves Try's intervals valid.
	Lapse(f *Finding[W]) trial.Result
	// Pack saves or restores what Try needs of a witness, in few bytes if it is much like the one before.
	Pack(c *serial.Codec, w, before *W)
}

// Completer is a Court that has something to add to each violation.
type Completer[W any] interface {
	Complete(v *verdict.Verdict, w *W)
}

// Counter is the Court of a count, in which members that no witness cites may begin, keep up or end a stretch.
type Counter[W any] interface {
	// Heir replaces a witness that has ended with one that surely took over from it, if what is saved before a label shows any.
	Heir(w *W, label int64) bool
	// Clocks covers those that date the group's changes at a label.
	Clocks(label int64) clock.Hull
}

// Part is one member's share of a witness: consecutive spells, any of which serves.
type Part struct {
	Track       *column.Track
	First, Last int64
}

// Meter counts work in fixed units, so that replicas agree.
type Meter interface {
	Charge(hits int)
	// Spent estimates the nanoseconds of all work so far.
	Spent() int64
}

// Turn is what a line is told each time that it runs.
type Turn struct {
	Predicate *verdict.Predicate
	Judge     *trial.Judge
	Out       *Out
	Terms     *Terms
	// To is the label before which all findings have been handed over. No span goes beyond Limit.
	To, Limit int64
	// Searched, if it is past To, is how far there is no match with the last state of a member that has ended.
	Searched int64
	// Saved, unless it is 0, is how far all the predicate's processes have saved.
	Saved int64
	// Reach is that of the newest window: by how much the labels of two simultaneous events can differ.
	Reach int64
	// Declared is the label up to which bounds did not confirm epsilon. Reported is the one up to which offsets were relied on.
	Declared, Reported int64
	// Rest is where a member has just ended, or Dusk. Spans go just so far, until it returns or is given up on.
	Rest int64
	// Owes says that To is only how far the kernel could afford to search.
	Owes bool
	// Paused says that a member has fallen silent at To, so that the spans should not wait for a whole second.
	Paused bool
	// Late says that the line judges time which is published. Limit is the end of that time.
	// It has spans only in the part that was Skipped, which has none yet, and gaps where history is Lost.
	Late          bool
	Skipped, Lost event.Range
	Now           time.Duration
	// A run yields once the Meter has advanced by the Allowance, unless that is 0, and keeps the rest of its findings.
	Meter     Meter
	Allowance int64
	began     int64
	// due ends the wait for the proof of a stretch that proves long in this run. It counts the time for which the line was held up.
	due time.Duration
	// finds says that the line has findings to go through in this run.
	finds bool
	// retries says that its findings have waited for a relay already.
	retries bool
}

// Terms is what all the lines of one version of a rule share. It changes only between steps.
type Terms struct {
	// Finished says that no more events can come, so that nothing is worth a wait.
	Finished bool
	// MaxSilence is how long a candidate is kept for a relay, once its time is published.
	MaxSilence time.Duration
	// Abandoned is the label before which none is kept any longer, since its history is in the way.
	Abandoned int64
	// Waited is the label before which time may have been held up, for a member or for the version before.
	Waited int64
	// Backlogs has, by name, the marks of the members whose saved events are still far from judged.
	Backlogs map[string]int64
	// Suffix ends the names of late verdicts, and keeps those of different versions apart.
	Suffix string
	// Since is the label at which the version takes over from another, or Dawn. Until is where it ends, or Dusk.
	Since, Until int64
	// GoesOn reports whether the next one may have a predicate's members too, so that a stretch which is cut short may go on under it.
	GoesOn func(*verdict.Predicate) bool
	// HeldSince, if set, returns the label from which an earlier judge had a stretch that is found at another, or else the same.
	HeldSince func(p *verdict.Predicate, label int64) int64
	// Violations that begin within Storm may fold. So may unlikely ones within Drizzle.
	Storm, Drizzle Times
	// Newest is the greatest label that is saved.
	Newest int64
	// Stretches says that the rule has `for`. Its condition must hold for Length, which clocks may mistake by Drift.
	Stretches     bool
	Length, Drift int64
	Form          Form
	// Serves reports whether a state can take the place of one that a witness has.
	Serves func(r *column.Reader, state, cited event.State) bool
}

// Form says which witnesses a kernel gives.
type Form uint8

// The forms.
const (
	// Pair gives every one.
	Pair Form = iota
	// All gives enough to cover their time, and each has every member.
	All
	// Count gives as many, and each has some of the members.
	Count
)

// Via returns the name of a rule's late verdicts. Each cause has its own, so that each name has an order.
func (t *Terms) Via(rule, cause string) string { return rule + verdict.Via + cause + t.Suffix }

// Named returns a predicate whose ID follows from its name.
func Named(rule string, processes []string, epsilon time.Duration) *verdict.Predicate {
	h := fnv.New32a()
	h.Write([]byte(rule))
	for _, process := range processes {
		h.Write([]byte{0})
		h.Write([]byte(process))
	}
	return &verdict.Predicate{ID: verdict.SharedIDs | h.Sum32(), Rule: rule, Processes: processes, Epsilon: epsilon}
}

// Second returns the whole second at or before a label.
func Second(label int64) int64 {
	const second = int64(time.Second)
	return label - (label%second+second)%second
}

// Settled returns how far a line with nothing to say publishes, once its windows have reached a label.
// It stays a reach behind, since a gap that begins later is widened backwards.
func Settled(to, reach int64) int64 { return Second(to - reach) }
