// Package standing is what a judge can say of the present: what holds now, how far each predicate has come, and who is waited for.
// Its times are Unix nanoseconds, as verdicts give them.
package standing

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// LongSilence is the silence of a process after which its predicates' conditions are no longer taken for the present.
const LongSilence = 5 * time.Second

// Report is a snapshot of a judge for people to read.
type Report struct {
	Counts
	// Troubled lists predicates that are violated, lapsed or uncertain.
	Troubled []Predicate
	listed   map[kind]int
	// Rules describes those that are in force.
	Rules []Rule
	// Unread lists the running processes that no rule reads, but for copies.
	Unread []string
	// Grouped names the `all` rules that have a group to judge. One may do so for long before its first verdict.
	Grouped []string
	// Waits lists the processes that are waited for, longest first.
	Waits []Wait
	// Clocks lists the newest bounds of each running process that has any.
	Clocks []ClockBounds
	// SlowClocks lists the running processes whose clocks may be slow by over epsilon.
	SlowClocks []SlowClock
	// Doubted lists the running processes whose clocks show a sign of skew.
	Doubted []DoubtedClock
	// Running counts those of Processes that have not ended, and are not copies.
	Processes, Running int
}

// Counts are of predicates.
type Counts struct {
	// Violated counts those that are so now, of which Proven are proven, and Stalled those that wait for a silent process.
	Predicates, Violated, Proven, Uncertain, Stalled int
	// Likely counts the violated ones that are likely and not proven.
	Likely int
	// Lapsed counts those that were violated when last known, and are not among Violated.
	Lapsed int
}

// Add adds other counts.
func (c *Counts) Add(o Counts) {
	*c = Counts{c.Predicates + o.Predicates, c.Violated + o.Violated, c.Proven + o.Proven, c.Uncertain + o.Uncertain, c.Stalled + o.Stalled, c.Likely + o.Likely, c.Lapsed + o.Lapsed}
}

// Count takes in the condition of a predicate that is not clear.
func (c *Counts) Count(p *Predicate) {
	switch {
	case p.Status == verdict.Uncertain:
		c.Uncertain++
	case p.Silence > 0:
		c.Lapsed++
	case p.Proven:
		c.Violated, c.Proven = c.Violated+1, c.Proven+1
	case p.Likelihood == verdict.Likely:
		c.Violated, c.Likely = c.Violated+1, c.Likely+1
	default:
		c.Violated++
	}
}

// Rule is how the predicates of one stand.
type Rule struct {
	Name    string
	Members int
	Counts
	// Decided is the time up to which they are all judged. It is past.Earliest while one has yet to begin, and past.Latest if there are none.
	Decided int64
	// Untroubled is the time since which none has been violated or uncertain, as far as each is judged.
	Untroubled int64
}

// NewRule returns one that has no predicates.
func NewRule(name string) Rule {
	return Rule{Name: name, Decided: past.Latest, Untroubled: past.Earliest}
}

// Include adds another part of the rule, such as another shard's.
func (r *Rule) Include(o Rule) {
	r.Add(o.Counts)
	r.Members, r.Decided, r.Untroubled = r.Members+o.Members, min(r.Decided, o.Decided), max(r.Untroubled, o.Untroubled)
}

// Clear reports whether all its predicates are, from Untroubled to Decided, and none waits.
func (r *Rule) Clear() bool {
	return r.Predicates > 0 && r.Violated+r.Lapsed+r.Uncertain+r.Stalled == 0 && r.Untroubled < r.Decided
}

// Predicate is one's condition at the end of its decided time.
type Predicate struct {
	*verdict.Predicate
	Condition
	// Silence is the longest of its processes', if that is at least LongSilence. A violation has
	// then lapsed, and is known to have held up to Until.
	Silence time.Duration
	Until   int64
}

// Condition is what holds at some moment. The zero value is clear.
type Condition struct {
	Status     verdict.Status
	Reason     verdict.Reason
	Proven     bool
	Likelihood verdict.Likelihood
	Message    string
	// Since is when a violation began.
	Since int64
}

type kind struct {
	status         verdict.Status
	likelihood     verdict.Likelihood
	proven, silent bool
}

// List adds a troubled predicate. The limit holds for each status, certainty and likelihood, so that many of one hide none of another.
func (r *Report) List(p Predicate, limit int) {
	if r.listed == nil {
		r.listed = map[kind]int{}
	}
	if k := (kind{p.Status, p.Likelihood, p.Proven, p.Silence > 0}); r.listed[k] < limit {
		r.listed[k]++
		r.Troubled = append(r.Troubled, p)
	}
}

// Wait says that predicates need more events from a process.
type Wait struct {
	Process    string
	Silence    time.Duration
	Predicates int
	// Doubtful is how many counts go on without it. They are not among Predicates.
	Doubtful int
	// Unseen says that the process has never saved an event, and Closed that its
	// last incarnation has ended.
	Unseen, Closed bool
	// Stuck says that it does send, but that its events have got no further in time for as long as Silence.
	// Sending says that it has done so just now.
	Stuck, Sending bool
}

// ClockBounds limits a process's clock minus the time in which verdicts are given.
type ClockBounds struct {
	Process string
	event.Range
}

// SlowClock is one that nothing measures, and whose events have not lately arrived sooner than By after their readings.
type SlowClock struct {
	Process string
	By      int64
}

// DoubtedClock is one against which `clear` cannot rest on epsilon.
type DoubtedClock struct {
	Process string
	// Measured says that it has bounds, by which its predicates may still be clear.
	Measured bool
	// Skewed says that there is more than one sign, so that its predicates are uncertain.
	Skewed bool
}
