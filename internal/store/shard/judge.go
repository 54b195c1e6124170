package shard

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// release is set by the linker, in the builds that tests run as real processes.
var release string

var builtJudge = map[string]Judge{"": CoreJudge, "next": NextJudge}[release]

// judge is all that applying the log needs of either judge. Its caller holds the machine's lock.
type judge interface {
	// add offers the frames whose results are still Saved, sets those results, and records the frames that it saves.
	add(frames []entry.Frame, results []admission.Result) error
	// setRules returns the time from which the version applies. It brings the machine's share up to date.
	setRules(next *dated) (since int64)
	tick(elapsed time.Duration)
	// step judges a bounded amount, and so many times more. It reports whether any work is left.
	step(extra int) (more bool, err error)
	// seal gives up on a process unless it has broken a silence, and retire at once.
	seal(s admission.Silence)
	retire(process string)
	contest(process string, lasting time.Duration)
	// divide keeps the predicates of the machine's new share.
	divide(child bool)
	// expire tries to drop the events before a mark, and acts on those who keep it from that.
	expire(k mark, t *entry.Tick) (history.Progress, error)
	// sweep forgets those that have left a crowded shard. lists reports whether the rules spell out a name.
	sweep(t *entry.Tick) error
	lists(process string) bool

	// floor is the earliest time from which it could apply a change of rules.
	floor() int64
	// leastSilence is the shortest for which it gives up on a process while there is room.
	leastSilence() time.Duration
	// maxSilence is that of the rules in force.
	maxSilence() time.Duration
	report(limit int) standing.Report
	// frontiers also returns the times in which the cluster's ran slow.
	frontiers() ([]standing.Frontier, []event.Range)
	backlogs(rules []string) []standing.Backlog
	// slow names the rules that lack the time to keep up, and deciding reports whether any other has work left.
	slow() []string
	deciding() bool
	checkpoint(b []byte) ([]byte, error)
}

// dated is a version of the rules, as a judge takes it.
type dated struct {
	entry.Rules
	set *rules.Set
	// exact keeps a new rule from reaching back into time that is judged, and due says that its date has come.
	exact, due bool
}

// senderTable is the part of a senders.Table that the old judge has too, since it admits frames by itself.
type senderTable interface {
	Process(name string) (admission.Info, bool)
	Position(s event.Stream, seq uint64) (uint64, bool)
	WasSaved(s event.Stream, seq uint64) (uint64, bool)
	Beyond(s event.Stream, seq uint64) uint64
	Opens(ev *event.Event) (same, known bool)
	Keeps(s event.Stream) bool
	Forgot(s event.Stream) bool
	Members() []string
	Contested() []string
	Silence(name string) (s admission.Silence, awaited bool)
	EndSilence(name string)
	Excuse(elapsed time.Duration, refused func(process string) bool)
}

// openJudge makes one with the newest rules, from a checkpoint unless that is nil.
func (m *Machine) openJudge(newest *Rules, checkpoint []byte) error {
	if m.config.Judge.Core {
		return m.openCore(newest, checkpoint)
	}
	return m.openOldJudge(newest.Set, checkpoint)
}
