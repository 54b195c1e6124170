package pairs

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A member of a group moves at once unless it has a backlog or a debt. Backlogs are judged in the order of time, since
// a search passes over all that was indexed after its own time, and so that a step meets only the members of its time.

const (
	// promptWindow is the most by which a member without a backlog is behind its watermark.
	promptWindow = int64(2 * time.Second)
	// joinersInStep is how many more members than are present leave the backlog in one step.
	joinersInStep = 256
)

// backlog is a heap of members, by where their windows start.
type backlog []turn

type turn struct {
	start  int64
	member int32
}

func compareTurns(a, b turn) int {
	return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.member, b.member))
}

func (b backlog) Len() int           { return len(b) }
func (b backlog) Less(i, j int) bool { return compareTurns(b[i], b[j]) < 0 }
func (b backlog) Swap(i, j int)      { b[i], b[j] = b[j], b[i] }
func (b *backlog) Push(x any)        { *b = append(*b, x.(turn)) }

func (b *backlog) Pop() any {
	last := (*b)[len(*b)-1]
	*b = (*b)[:len(*b)-1]
	return last
}

// moveAndMeet moves the marks, and finds the pairs to search. It reports whether the marks could go further.
func (g *group) moveAndMeet() (more bool) {
	g.behind = slices.DeleteFunc(g.takeBehind(g.behind[:0]), func(m int32) bool { return g.members[m].queued || g.settlePause(m) || g.caughtUp(m) })
	if len(g.behind)+len(g.backlog) == 0 {
		return false
	}
	if !g.filled {
		g.refill()
	}
	if len(g.eras) > 0 {
		g.lag = g.reachFrom(column.Dusk)
	}
	var debtors []int32
	for _, m := range g.behind {
		switch from, to := g.start(m), g.Watermark(m); {
		case from < g.horizon:
			debtors = append(debtors, m)
		case to-from <= promptWindow:
			more = g.move(m, g.strideOf(m, from, to)) || more
		default:
			g.members[m].queued = true
			heap.Push(&g.backlog, turn{from, m})
		}
	}
	more = g.moveBacklog() || more
	indexed := len(g.moved)
	windows, left := g.moveDebtors(debtors)
	return g.lookAll(indexed, windows) || more || left
}

// lookAll surveys the members that move, and looks them up: so many in the index, and the rest in the windows of debtors.
// It reports whether it has left some to the next step.
func (g *group) lookAll(indexed int, windows []debt) (more bool) {
	for _, m := range g.moved {
		g.current.Add(m)
	}
	g.large = g.isLarge()
	if len(g.eras) == 0 {
		g.renewEra()
	}
	ahead := sync.OnceValue(g.expiredAhead)
	for i, m := range g.moved {
		if len(g.met)+g.passedOver >= mostMet && i <= indexed {
			g.keepMoves(i)
			windows, more = nil, true
			break
		}
		reaches := g.survey(m)
		// The index may or may not still have what its partners have lost. Their visits find that as a gap.
		if expired := g.Env.Expired(); g.start(m) < expired {
			g.meetEveryone(m, g.start(m), expired)
		}
		if lost := g.Env.Lost(); g.start(m) < lost {
			for _, other := range ahead() {
				g.meetDuring(m, other, g.start(m), lost)
			}
		}
		if i < indexed {
			g.look(m, g.recent[:], reaches[:])
		}
	}
	for _, d := range windows {
		reach := g.reachFrom(d.Lo - clock.MostReach(g.epsilon))
		end := d.Hi
		if slices.ContainsFunc(d.debtors, g.Passed.Has) {
			end += reach
		}
		g.past[0].Reset()
		for m := range g.around(d.Lo - reach) {
			g.fill(&g.past[0], m, d.Lo-reach, min(end, g.Marks[m].Old), g.Marks[m].Old)
		}
		for _, m := range d.debtors {
			g.viewOf(g.planner.Reader, m, g.start(m)-reach, g.Marks[m].New, &g.view)
			g.look(m, g.past[:], []int64{reach})
		}
	}
	if len(windows) == 0 {
		g.past[0] = join.Table{Reach: g.classReach}
	}
	return more
}

// expiredAhead lists the members that have lost history from which others are still judged.
func (g *group) expiredAhead() (members []int32) {
	for m := range g.Everyone {
		if g.Members[m].Track.KeptFrom()+clock.MostReach(g.epsilon) > g.Env.Expired() {
			members = append(members, m)
		}
	}
	return members
}

// moveBacklog moves the earliest members of the backlog, as far as the busiest of them allows, or else by a second.
func (g *group) moveBacklog() (more bool) {
	front, due := int64(column.Dusk), g.behind[:0]
	for len(g.backlog) > 0 && g.backlog[0].start < front {
		next := g.backlog[0]
		if len(due) >= g.present+joinersInStep {
			front = next.start
			break
		}
		heap.Pop(&g.backlog)
		m := next.member
		g.members[m].queued, due = false, append(due, m)
		if to := g.strideOf(m, next.start, g.Watermark(m)); to < g.Watermark(m) {
			front = min(front, to)
		}
	}
	for _, m := range due {
		from, to := g.start(m), min(g.Watermark(m), max(front, g.start(m)+int64(time.Second)))
		switch {
		case from < g.horizon:
			// It has become a debtor while it waited.
			to = from
		case g.lastOf(m) < to:
			to = g.strideOf(m, from, g.Watermark(m))
		default:
			to = g.strideOf(m, from, to)
		}
		more = g.move(m, to) || more
	}
	return more || len(g.backlog) > 0
}

// strideOf returns how far a window may run that reads one member's pages. The end of a sparse page does not cut it short.
func (g *group) strideOf(m int32, from, to int64) int64 {
	reads := func(yield func(int32) bool) { yield(m) }
	first := g.Stride(from, to, reads)
	if second := g.Stride(first, to, reads); second-first > kernel.Slice {
		return second
	}
	return first
}

// debt is a window before the horizon, and the members that move in it.
type debt struct {
	event.Range
	debtors []int32
}

// moveDebtors moves those of the earliest window and those of the latest, so that a long debt does not hold up a short one.
func (g *group) moveDebtors(debtors []int32) (windows []debt, more bool) {
	earliest, latest := int64(column.Dusk), int64(column.Dawn)
	debtors = slices.DeleteFunc(debtors, func(m int32) bool {
		end := g.blankUntil(m)
		if end > g.start(m) {
			more = g.move(m, end) || more
			return true
		}
		earliest, latest = min(earliest, g.start(m)), max(latest, g.start(m))
		return false
	})
	if len(debtors) == 0 {
		return nil, more
	}
	windows = []debt{g.debtFrom(earliest, debtors)}
	if latest >= windows[0].Hi {
		windows = append(windows, g.debtFrom(latest, debtors))
	}
	for _, m := range debtors {
		to := g.start(m)
		if i := slices.IndexFunc(windows, func(d debt) bool { return d.Lo <= to && to < d.Hi }); i >= 0 {
			to, windows[i].debtors = min(windows[i].Hi, g.Watermark(m)), append(windows[i].debtors, m)
		}
		more = g.move(m, to) || more
	}
	return windows, more
}

// debtFrom returns a window that reads a bounded part of everyone's pages.
func (g *group) debtFrom(from int64, debtors []int32) debt {
	to := from + 1
	for _, m := range debtors {
		to = max(to, min(g.horizon, g.Watermark(m), g.lastOf(m)))
	}
	for _, m := range debtors {
		if g.Marks[m].Begin < to {
			to = g.strideOf(m, from, to)
		}
	}
	for m := range g.around(from) {
		if g.Marks[m].Begin < to && g.Marks[m].Old > from {
			to = g.strideOf(m, from, to)
		}
	}
	return debt{Range: event.Range{Lo: from, Hi: to}}
}

// blankUntil returns how far a member can move without a look at anyone's spells, since it is deep in a gap.
func (g *group) blankUntil(m int32) int64 {
	from, watermark := g.start(m), g.Watermark(m)
	if from >= g.lastOf(m) {
		return watermark
	}
	for _, absence := range g.absencesFrom(m, from+1) {
		if !absence.Unlisted && g.searchedUntil(&absence) <= from {
			return min(absence.Hi, watermark)
		}
	}
	v := &g.view
	g.viewOf(g.planner.Reader, m, from, from+1, v)
	spell := v.At(from)
	// In a small group its pairs are searched, and so its windows must be short.
	if _, known := v.State(spell); known || g.present <= g.Env.LargeGroup || v.Starts[spell]+clock.MostReach(g.epsilon) >= from {
		return from
	}
	return min(v.Starts[spell+1], watermark)
}

// isLarge reports whether the group has more than Env.LargeGroup members at some time of this step.
func (g *group) isLarge() bool {
	still, time := g.present, event.Range{Lo: column.Dusk, Hi: column.Dawn}
	for _, m := range g.moved {
		if g.seats[m].present {
			still--
		}
		time = event.Range{Lo: min(time.Lo, g.start(m)), Hi: max(time.Hi, g.Marks[m].New)}
	}
	if still > g.Env.LargeGroup || len(g.Members) <= g.Env.LargeGroup {
		return still > g.Env.LargeGroup
	}
	var joins, leaves []int64
	note := func(m int32, from, to int64) {
		for stay := range g.stays(m, from, to) {
			joins, leaves = append(joins, stay.Lo), append(leaves, max(stay.Lo, min(stay.Hi, g.Marks[m].Limit)))
		}
	}
	for _, m := range g.moved {
		note(m, g.start(m), g.Marks[m].New)
	}
	// Where a history comes in parts, members of the same time have already left.
	for m := range g.around(time.Lo) {
		if !g.seats[m].present && g.Marks[m].Old == g.Marks[m].New {
			note(m, time.Lo, time.Hi)
		}
	}
	slices.Sort(joins)
	slices.Sort(leaves)
	left := 0
	for i, at := range joins {
		for left < i && leaves[left] <= at {
			left++
		}
		if still+i+1-left > g.Env.LargeGroup {
			return true
		}
	}
	return false
}

// current has the members that have moved, but perhaps not those whose lastOf is before retired. It only saves work.
type current struct {
	kernel.Set
	retired int64
}

func (c *current) all(yield func(int32) bool) {
	for chunk, word := range c.Set {
		if word == 0 {
			continue
		}
		for m := range c.In(int32(chunk)) {
			if !yield(m) {
				return
			}
		}
	}
}

// endOf returns where a member's spells stop unless it returns, or Dusk.
func (g *group) endOf(m int32) int64 {
	if absence := g.Members[m].Absent(); absence != nil && !absence.Unlisted {
		return min(g.Marks[m].Limit, absence.Lo)
	}
	return g.Marks[m].Limit
}

// lastOf returns a label after which nothing of a member can be found, unless it returns.
func (g *group) lastOf(m int32) int64 {
	return min(g.endOf(m)+clock.MostReach(g.epsilon), column.Dusk)
}

// around yields, in order, the members that have moved and may have something to do with the time from a label on.
func (g *group) around(label int64) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		among := g.current.all
		if label < g.current.retired {
			among = g.Everyone
		}
		for m := range among {
			if g.Marks[m].New > column.Dawn && g.lastOf(m) >= label && !yield(m) {
				return
			}
		}
	}
}

// retire takes the members out of current that have nothing left to search or publish, and ended before a label.
func (g *group) retire(before int64) {
	for m := range g.current.all {
		if last := g.lastOf(m); last < before && g.pending(m) == column.Dusk && !g.members[m].active {
			g.current.Remove(m)
			g.current.retired = max(g.current.retired, last+1)
		}
	}
}
