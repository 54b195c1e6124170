// Package copying is what shards tell each other about the processes that one saves and another copies. Times are labels.
package copying

import (
	"hash/fnv"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Need says how much of another shard's process this one may come to judge.
type Need struct {
	// From is the earliest label that its predicates can read, or math.MinInt64.
	From int64
	// Named says that it is known here, by its events or by a rule.
	Named bool
	// Left is the label at which its copy left. It is math.MinInt64 if there was none, and math.MaxInt64 while that is a member.
	Left int64
}

// Copy describes a reading of a process's history for another shard.
type Copy struct {
	Process string
	// Incarnation and NextSeq say where that shard's copy ended before, and Sealed that it awaited no more.
	Incarnation, NextSeq uint64
	Sealed               bool
	// From and To are the positions that were read. Whole says that the shard
	// judges the process, and was given all that there was.
	From, To uint64
	Whole    bool
	// Stuck says that the copy can take none of what there is, as when it has events that its home has lost.
	Stuck bool
}

// Print stands for an event's time, and the state in force after it, or 0 if that is unknown.
type Print struct {
	Time  int64
	State uint64
	// Label is 0 in that of an earlier release.
	Label int64
}

// PrintOf returns that of an event.
func PrintOf(time int64, state event.State, known bool) *Print {
	p := &Print{Time: time}
	if known {
		h := fnv.New64a()
		_, _ = h.Write(append([]byte(state.Shape), state.Values...)) // It takes any write.
		p.State = h.Sum64() | 1
	}
	return p
}

// Differs reports whether two are certainly of different events.
func (p *Print) Differs(other *Print) bool {
	return p.Time != other.Time || p.State != other.State && p.State != 0 && other.State != 0
}

// Lapse says that a process was given up on before its event at position Pos, with which it
// returned. It was a member of its groups up to label Until.
type Lapse struct {
	Pos   uint64
	Until int64
}

// Stay is the time in which a process was a member of its groups, and how long ago it last saved an event.
type Stay struct {
	event.Range
	Silence time.Duration
}

// Owed describes the processes that older rules would still judge, if their first events came.
// Each name or pattern maps to the time before which such a process must have begun.
type Owed struct {
	Names map[string]int64
	// Pairs are the patterns of rules over pairs, and All those of the `all` rules judged here.
	Pairs, All map[string]int64
	// Left holds more names, which are owed unless the newest rules have them copied anyway.
	Left map[string]int64
	// PairRules and AllRules name the rules that have those patterns.
	PairRules, AllRules map[string]bool
}

// NewOwed returns one that is empty.
func NewOwed() Owed {
	return Owed{map[string]int64{}, map[string]int64{}, map[string]int64{}, map[string]int64{}, map[string]bool{}, map[string]bool{}}
}

// Roll says how far a judge had come before the other shards were asked for their members. Only that judge can read it.
type Roll struct {
	Searches uint64
	Events   map[string]uint64
}

// Call is what to ask of the other shards.
type Call struct {
	Roll
	// Urgent says that verdicts may wait for nothing else, and Older that some are under older rules.
	Urgent, Older bool
	// Closes, unless it is 0, is the end of some rules that are to be dropped. The others must first refuse any process that begins before it.
	Closes int64
}
