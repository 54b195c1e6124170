package detect

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A registry remembers only recent intervals, so its guests must be read in about the order of time. A
// backlog comes member by member instead. A guest whose events reach far past the others' is therefore
// deferred, and the deferred guests are merged. Otherwise each would be in doubt, and all pairs be raised.

const (
	// mergeStride is how much of one guest's time is read before the next has its turn.
	mergeStride = registry.StragglerWait / 2
	// mergePatience is how long a backlog waits for those of the members that stopped when it began.
	mergePatience = 3 * time.Second
	// readWork is what merging an event counts for.
	readWork = 4
	// A merge goes over all guests. One that waits is tried again when a share of them has sent more.
	mergeShare = 16
)

// defers reports whether the guest's new events are left to the merge.
func (g *guest) defers(d *Detector) bool {
	j := g.rule.join
	if j.registry == nil || d.store.Finished() {
		g.deferred = false
		return false
	}
	if len(j.deferred) > 0 {
		j.registry.News += mergeShare
	}
	if g.deferred {
		return true
	}
	first := g.track.Ready(g.absorbed)
	if first.OK() && !g.clocks.Open {
		g.next = first.Label()
	}
	// Heartbeats file nothing, and are cheap to read only while they are in memory.
	if !first.OK() || !g.outruns() || g.track.Quiet(g.absorbed) {
		return false
	}
	if !g.begun {
		// It counts as present from its first event on. That is not read yet, since an interval without its end meets all later ones.
		g.arrive(first)
	}
	if g.noteUnread(); g.deferred {
		j.deferred = append(j.deferred, g)
		j.mergeSoon()
	}
	return true
}

// outruns reports whether the guest's newest event is far past the front, or its events come far faster than time passes.
func (g *guest) outruns() bool {
	reached, index := g.track.Reached(), g.rule.join.registry
	return reached-registry.MostAhead > g.next || index.Front() != math.MinInt64 && index.FarAhead(reached)
}

// noteUnread defers the guest if it has events left.
func (g *guest) noteUnread() {
	next := g.track.Ready(g.absorbed)
	if g.deferred = next.OK(); g.deferred {
		g.next = next.Label()
	}
}

// position returns a label before which the guest will announce nothing new.
func (g *guest) position() int64 {
	if g.deferred {
		return max(g.next, g.label)
	}
	return g.label
}

func (j *join) mergeSoon() {
	if len(j.deferred) > 0 {
		j.registry.News = len(j.guests)
	}
}

// merging reports whether any deferred guest may wait only for credit. The join may be nil.
func (j *join) merging() bool {
	return j != nil && len(j.deferred) > 0 && j.registry.News >= len(j.guests)
}

// merge reads the deferred guests' events, oldest first, for half of the rule's credit.
func (d *Detector) merge(r *rule) {
	j := r.join
	if !j.merging() || r.account.Credit() <= 0 {
		return
	}
	j.clearRegistry(d)
	queue := d.mergeQueue(j)
	for keep := r.account.Credit() - max(r.account.Credit()/2, len(j.guests)); len(queue) > 0 && r.account.Credit() > keep; {
		g, to := queue[0].guest, queue[0].to
		pos, label := g.absorbed, g.next
		g.absorbUpTo(d, min(label+mergeStride, to))
		r.account.Charge(readWork * int(g.absorbed-pos))
		if g.noteUnread(); g.next/event.KeyTime != label/event.KeyTime && g.track.Far(label) {
			// It has come to another chunk, which is likely to be read from History.
			r.account.Charge(jumpWork)
		}
		if g.deferred && g.next <= to {
			heap.Fix(&queue, 0)
		} else {
			heap.Pop(&queue)
		}
	}
	if len(queue) == 0 {
		j.registry.News = 0
	}
	j.tidyDeferred()
}

func (j *join) tidyDeferred() {
	j.deferred = slices.DeleteFunc(j.deferred, func(g *guest) bool { return !g.deferred })
}

// mergeQueue lists the deferred guests that need not wait.
func (d *Detector) mergeQueue(j *join) (queue mergeQueue) {
	j.tidyDeferred()
	awaited := d.awaitedFrom(j)
	for _, g := range j.deferred {
		to := int64(forever)
		if awaited != forever && g.outruns() {
			to = awaited + registry.MostAhead/2
		}
		if g.next <= to {
			queue = append(queue, mergeItem{g, to})
		}
	}
	heap.Init(&queue)
	return queue
}

// awaitedFrom returns the newest label of the slowest guest whose backlog may be yet to come. That leaves
// out those that the others have long passed. A small group has no quiet pairs.
func (d *Detector) awaitedFrom(j *join) int64 {
	if d.config.Trace {
		return j.registry.ToCome
	}
	from := int64(forever)
	// One that went on alone would leave the other backlogs behind.
	impatient := func(g *guest) bool { return d.store.Now() >= g.track.SavedAt(g.absorbed)+mergePatience }
	if len(j.guests) <= fewGuests || slices.ContainsFunc(j.deferred, impatient) {
		return from
	}
	for _, g := range j.guests {
		if t := g.track; g.begun && !t.Closed() && t.Reached()+int64(longSilence) >= j.registry.Front() {
			from = min(from, t.Reached())
		}
	}
	return from
}

// Expect says that a trace may go back to a label, though its frames so far reach far beyond. By default none goes far back.
func (d *Detector) Expect(label int64) {
	for j := range d.joins {
		if j.registry != nil {
			j.registry.ToCome = label
			j.mergeSoon()
		}
	}
}

// HasLargeGroup reports whether some rule over pairs has so many members that most of its pairs are quiet.
func (d *Detector) HasLargeGroup() bool {
	for j := range d.joins {
		if j.registry != nil && len(j.guests) > fewGuests {
			return true
		}
	}
	return false
}

// mergeItem is a guest that may be read up to a label.
type mergeItem struct {
	*guest
	to int64
}

// mergeQueue is a heap, whose order is the same after a restart.
type mergeQueue []mergeItem

func (q mergeQueue) Len() int      { return len(q) }
func (q mergeQueue) Swap(i, k int) { q[i], q[k] = q[k], q[i] }
func (q *mergeQueue) Push(x any)   { *q = append(*q, x.(mergeItem)) }

func (q mergeQueue) Less(i, k int) bool {
	a, b := q[i], q[k]
	return a.next < b.next || a.next == b.next && a.track.Index < b.track.Index
}

func (q *mergeQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}
