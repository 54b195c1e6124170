// Package released reads the judge's part of a checkpoint of the fifth release, bc6d8532.
//
// It runs nothing. It tells where each process's events stop, and how far each predicate was published, so that
// another judge can go on from the history. See journal/decisions/taking-over-from-the-old-judge.md.
package released

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/tombstone"
)

// version begins that part. The release converts older ones.
const version = 22

// Never is the label of what has not ended.
const Never = math.MaxInt64

// Judge is what outlasts the release's judge.
type Judge struct {
	// Now counts the time in which frames could be saved.
	Now time.Duration
	// Processes has those that have saved events, in the order of their IDs in the history.
	Processes  []*Process
	Tombstones tombstone.Set
	// Slews are the times in which the cluster's ran slow.
	Slews []event.Range
	// Restored is the cluster that was last made from a backup, or 0, and Lost the time whose members that may lack.
	Restored uint64
	Lost     event.Range
	// InForce gives the label since which each of the newest rules has been as it is.
	InForce map[string]int64
	// Tasks lists all that was left to judge, with the late ones last.
	Tasks []Task
}

// Process is one that has saved events.
type Process struct {
	Name string
	// Sealed says that its newest incarnation has ended, and GivenUp that nobody waits for another.
	Sealed, GivenUp bool
	// Events counts all that it has saved. Asked is that of its newest incarnation's first frame.
	Events, Asked uint64
	// Runs are oldest first. The events of the first Spent of them have all expired.
	Runs  []Run
	Spent int
	// Heard is the Now at which it last saved a frame.
	Heard time.Duration
	// First is the label of its first event. Stints are its latest memberships of the groups that name it by a pattern.
	First  int64
	Stints []Stint
	// Two processes held its name in each of Contests, and may until Now reaches ContestedUntil.
	Contests       []event.Range
	ContestedUntil time.Duration
	// Doubt has what messages have shown against its clock, and nothing has answered. Its own evidence is in its memos.
	Doubt event.Doubt
}

// StintSince returns the label at which the stint began that has an event.
func (p *Process) StintSince(pos uint64) int64 {
	for _, s := range p.Stints {
		if pos < s.Stop {
			return s.Since
		}
	}
	return p.First
}

// RisesFrom returns the position from which no event's number is used twice. A restore of a copy's home can do that.
func (p *Process) RisesFrom() (pos uint64) {
	for i := 1; i < len(p.Runs); i++ {
		before, r := p.Runs[i-1], p.Runs[i]
		if r.Incarnation < before.Incarnation || r.Incarnation == before.Incarnation && r.Seq < before.Seq+r.Pos-before.Pos {
			pos = r.Pos
		}
	}
	return pos
}

// Run is consecutive events of one incarnation. The first has a seq and a position. Opening is the fingerprint of seq 1, or 0.
type Run struct{ Incarnation, Seq, Pos, Opening uint64 }

// Stint is a membership between two labels, with the events before position Stop. Silent says that it was ended by giving up.
type Stint struct {
	Since, Until int64
	Stop         uint64
	Silent       bool
}

// Task is a predicate with time left to judge, or one member's share of a large rule's quiet pairs.
type Task struct {
	Rule      string
	Processes []string
	Epsilon   time.Duration
	// Wide says that the rule is over all, and Quiet that the task stands for the pairs of its one process.
	Wide, Quiet bool
	// Late says that it goes back to time that is published. It then stands for its rule's own name.
	Late bool
	// Nothing that is dated before From is left to publish. Unless it is Late, all before Reached is published.
	From, Reached int64
	// Owed, if set, is a span up to Reached that is decided, and has yet to be published. It lacks its Predicate.
	Owed *verdict.Verdict
	// Outgone says that the newest rules have dropped or changed its rule.
	Outgone bool
	// Lead is the rule's `for`. A violation at From may rest on so much of the time before.
	Lead int64
	// Begun says that any time has been judged, and Said that a verdict has been published under its name.
	Begun, Said bool
	// Stands is the date of its last verdict, if that is a violation which may go on, or else math.MinInt64.
	Stands int64
	// Short has the time of each stretch that goes on, and is too short to be published yet.
	Short []event.Range
}

// Holds reports whether a judge's part of a checkpoint is of an earlier release than today's judge.
func Holds(part []byte) bool { return len(part) > 0 && part[0] <= version }

// Read decodes it.
func Read(part []byte) (*Judge, error) {
	c := checkpoint{reader: reader{serial.Reader(version, version, part)}, lanes: map[lane]bool{}}
	c.Tombstones, c.InForce = tombstone.NewSet(), map[string]int64{}
	c.store()
	c.detector()
	for i, r := range c.ofTasks {
		c.Tasks[i].Outgone = !r.inForce
	}
	if err := c.Close(); err != nil {
		return nil, fmt.Errorf("reading the fifth release's judge: %w", err)
	}
	slices.SortStableFunc(c.Tasks, func(a, b Task) int { return int(varint.Bit(a.Late, 1)) - int(varint.Bit(b.Late, 1)) })
	return &c.Judge, nil
}

// checkpoint is a read that is under way.
type checkpoint struct {
	reader
	Judge
	// tracks has every process that was named. Predicates refer to them, and to rules, by index.
	tracks []*Process
	rules  []*rule
	lanes  map[lane]bool
	// ofTasks has the rule of each task.
	ofTasks []*rule
	// patience is the longest max_silence of the rules that are in use.
	patience int64
}

func (c *checkpoint) add(t Task, r *rule) {
	t.Rule, t.Epsilon, t.Lead = r.Name, r.epsilon, r.length
	c.Tasks, c.ofTasks = append(c.Tasks, t), append(c.ofTasks, r)
}

// at returns the item that the next number refers to, or nil.
func at[T any](r reader, table []*T) (item *T) {
	serial.Ref(r.Codec, &item, table, nil)
	return item
}
