package detect

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// After one fast clock, every receipt of a large group may end an early chain, and to search for each member
// would read all the others' events. So the group's receipts are combed together, and only those that snag are searched.

// combing is one pass over some members' receipts, in order of reading.
type combing struct {
	epsilon int64
	// ahead is the most that an origin's clock can be ahead of label time.
	ahead int64
	teeth teeth
	// next returns a member's first receipt to comb from a position on, if it has one.
	next func(member int, pos uint64) track.At
	// snags reports whether the receipt must be left to a search.
	snags func(member int, e track.At, s track.Snag) bool
	// stopped ends the pass.
	stopped bool
}

// tooth is a member's next receipt.
type tooth struct {
	track.At
	time   int64
	member int
}

type teeth []tooth

func (t teeth) Len() int      { return len(t) }
func (t teeth) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t teeth) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(t[i].time, t[j].time), cmp.Compare(t[i].member, t[j].member)) < 0
}
func (t *teeth) Push(x any) { *t = append(*t, x.(tooth)) }
func (t *teeth) Pop() any {
	*t = (*t)[:len(*t)-1]
	return nil
}

// unknownLead is combing.ahead for clocks that nothing bounds.
const unknownLead = math.MaxInt64 / 4

// add includes a member's receipts from a position on.
func (c *combing) add(member int, pos uint64) {
	if e := c.next(member, pos); e.OK() {
		heap.Push(&c.teeth, tooth{e, e.Point().Time, member})
	}
}

// run combs for about so many steps besides the first receipt's, and returns how many it took. A member
// whose receipt snags is left out from there on, unless that stops the pass. The teeth that are left are still to do.
func (c *combing) run(comb *track.Comb, limit int) (steps int) {
	// Arrivals or its messages show a clock that is further ahead.
	const farAhead = int64(time.Second)
	floor := int64(forever)
	for _, t := range c.teeth {
		floor = min(floor, t.Label()-farAhead)
	}
	if len(c.teeth) > 0 {
		floor -= c.teeth[0].Track().Store().HiddenLead(floor)
	}
	comb.Reset()
	snags := func(s track.Snag) bool { return c.snags(c.teeth[0].member, c.teeth[0].At, s) }
	for len(c.teeth) > 0 && steps < limit {
		t := &c.teeth[0]
		clean, read := comb.Pass(t.At, c.epsilon, max(t.time+c.epsilon-c.ahead, floor), snags)
		if steps == 0 {
			// Each pass pays for its start, so it does at least as much again.
			limit = max(limit, read) + read
		}
		if steps += read + walkSteps; c.stopped {
			break
		}
		var e track.At
		if clean {
			e = c.next(t.member, t.Pos()+1)
		}
		if e.OK() {
			t.At, t.time = e, e.Point().Time
			heap.Fix(&c.teeth, 0)
		} else {
			heap.Pop(&c.teeth)
		}
	}
	return steps
}

// nextReceipt returns a track's first receipt from a position on whose HLC is dragged and that counts.
// It stops instead at the first event that is past the end. The position is that of where it stopped.
func nextReceipt(t *track.Track, pos uint64, epsilon int64, past, counts func(track.At) bool) (_ track.At, stop uint64) {
	for pos = max(pos, t.Oldest()); ; {
		next, ok := t.NextDragged(pos, epsilon)
		e := t.Ready(next)
		if !ok || !e.OK() {
			return track.At{}, pos
		}
		for c := e.Chunk; e.OK() && e.Chunk == c; e = e.Next() {
			if e.Drag() > epsilon && e.Receives() && counts(e) {
				return e, e.Pos()
			}
			if past(e) {
				return track.At{}, e.Pos()
			}
			pos = e.Pos() + 1
		}
	}
}
