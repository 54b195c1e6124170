package slab

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Screen lets the pairs of busy processes sleep. It joins each process's new events once with those of all its
// neighbours, and wakes a pair only at a stop, at a label that the pair has asked for, or where it cannot go on.
//
// It never moves a pair. One that sleeps is only behind, and when it wakes it opens its slabs as usual,
// with all the tests of clocks. What it takes from the screen is just their stops.
// Pairs are known by their slots. The zero value is ready.
type Screen struct {
	// lanes has each track's, by its index, and fed a bit for each track that may have news.
	lanes [][]*lane
	fed   []uint64
	// due is the label at which each pair must wake, and stormy is as in Filter. They are apart from pairs, since a quiet frame reads nothing else.
	due    []int64
	stormy []bool
	pairs  []sleeper
	// links has those that a sift has looked up.
	links []*rules.Link
	// fresh lists the lanes of the run that is under way, and broken says which cannot go on.
	fresh  []*lane
	broken []bool
	runs   uint64
}

// awake stands in Screen.due for a pair that does not sleep.
const awake = math.MinInt64

type sleeper struct {
	lanes [2]*lane
	// vouched says that the screen has just woken it, and that these are all its stops.
	vouched         bool
	stops, unlikely stops
}

// Feed says that something has happened to a process.
func (s *Screen) Feed(t *track.Track) {
	if i := uint(t.Index); i < uint(len(s.lanes)) && s.lanes[i] != nil {
		s.fed[i/64] |= 1 << (i % 64)
	}
}

// Asleep reports whether the screen will wake a pair when it has work.
func (s *Screen) Asleep(slot int) bool { return slot < len(s.due) && s.due[slot] != awake }

// Tied reports whether a pair has lanes, and so may Sleep.
func (s *Screen) Tied(slot int) bool { return slot < len(s.pairs) && s.pairs[slot].lanes[0] != nil }

// Tie gives lanes to a pair whose processes are Busy.
func (s *Screen) Tie(slot int, tracks *[2]*track.Track, r *Rule, now time.Duration) {
	var lanes [2]*lane
	for side, t := range tracks {
		lanes[side] = s.laneOf(t, r)
		if lanes[side] == nil {
			lanes[side] = newLane(t, r, now)
		}
		if lanes[side] == nil {
			return
		}
	}
	s.tie(slot, lanes)
}

func (s *Screen) laneOf(t *track.Track, r *Rule) *lane {
	for i := 0; t.Index < len(s.lanes) && i < len(s.lanes[t.Index]); i++ {
		if l := s.lanes[t.Index][i]; l.rule == r {
			return l
		}
	}
	return nil
}

func (s *Screen) tie(slot int, lanes [2]*lane) {
	for len(s.pairs) <= slot {
		s.pairs, s.due, s.stormy, s.links = append(s.pairs, sleeper{}), append(s.due, awake), append(s.stormy, false), append(s.links, nil)
	}
	s.pairs[slot].lanes = lanes
	for side, l := range lanes {
		if len(l.ties) == 0 {
			s.list(l)
		}
		l.ties = slices.Insert(l.ties, l.findTie(slot), tie{other: lanes[1-side], slot: int32(slot), side: int32(side)})
	}
}

func (s *Screen) list(l *lane) {
	i := l.track.Index
	s.lanes = append(s.lanes, make([][]*lane, max(i+1-len(s.lanes), 0))...)
	s.fed = append(s.fed, make([]uint64, max(i/64+1-len(s.fed), 0))...)
	s.lanes[i] = append(s.lanes[i], l)
}

// Untie wakes a pair, and takes away any lanes that it has.
func (s *Screen) Untie(slot int) {
	if !s.Tied(slot) {
		return
	}
	for _, l := range s.pairs[slot].lanes {
		i := l.findTie(slot)
		l.ties = slices.Delete(l.ties, i, i+1)
		if len(l.ties) == 0 {
			s.unlist(l)
		}
	}
	s.pairs[slot], s.due[slot], s.stormy[slot], s.links[slot] = sleeper{}, awake, false, nil
}

func (s *Screen) unlist(l *lane) {
	i := l.track.Index
	s.lanes[i] = slices.DeleteFunc(s.lanes[i], func(each *lane) bool { return each == l })
	if len(s.lanes[i]) == 0 {
		s.lanes[i] = nil
		s.fed[i/64] &^= 1 << (i % 64)
	}
}

// drop unties all the pairs of a lane.
func (s *Screen) drop(l *lane, wake func(slot int)) {
	for len(l.ties) > 0 {
		slot := int(l.ties[len(l.ties)-1].slot)
		if s.Asleep(slot) {
			wake(slot)
		}
		s.Untie(slot)
	}
}

// DropIdle wakes the pairs of the processes that have had no events since a time.
func (s *Screen) DropIdle(since time.Duration, wake func(slot int)) {
	for i := range s.lanes {
		for _, l := range slices.Backward(s.lanes[i]) {
			if l.fedAt < since {
				s.drop(l, wake)
			}
		}
	}
}

// Renumber follows a change of the tracks' indexes.
func (s *Screen) Renumber() {
	lanes, fed := s.lanes, s.fed
	s.lanes, s.fed = nil, nil
	for i := range lanes {
		for _, l := range lanes[i] {
			s.list(l)
			if fed[i/64]>>(i%64)&1 != 0 {
				s.Feed(l.track)
			}
		}
	}
}

// Sleep leaves to the screen a Tied pair that has swept all that it can, until both processes reach label due.
// Like Wake, it may be called for different pairs at once.
func (s *Screen) Sleep(slot int, due int64, stormy bool) {
	s.due[slot], s.stormy[slot] = max(due, awake+1), stormy
}

// Prefetch fetches what Wake will read.
func (s *Screen) Prefetch(slot int) {
	if slot < len(s.pairs) {
		prefetch.Object(&s.pairs[slot])
	}
}

// Foresee returns the positions at which each side of a pair has its first stop, if it has any. It fetches the rest of what Wake will read.
func (s *Screen) Foresee(slot int) (at [2]uint64, stops bool) {
	if slot >= len(s.pairs) {
		return at, false
	}
	p := &s.pairs[slot]
	a, b := p.lanes[0], p.lanes[1]
	if a == nil || b == nil {
		return at, false
	}
	prefetch.Lines(prefetch.Of(&a.track), prefetch.Of(&a.base), prefetch.Of(&a.fresh), prefetch.Of(&b.track), prefetch.Of(&b.base), prefetch.Of(&b.fresh))
	if len(p.stops) == 0 {
		return at, false
	}
	first := &p.stops[len(p.stops)-1]
	at[first.side], at[1-first.side] = first.opening, first.partner
	return at, true
}

// Wake ends any sleep of a pair. If the screen knows all its stops, it gives them to the slab, unless that is nil.
func (s *Screen) Wake(slot int, to *Slab) {
	if !s.Tied(slot) {
		return
	}
	p := &s.pairs[slot]
	if to != nil && (p.vouched || s.due[slot] != awake) && p.lanes[0].current() && p.lanes[1].current() {
		to.screened, to.stops, to.unlikely = true, append(to.stops[:0], p.stops...), append(to.unlikely[:0], p.unlikely...)
	}
	s.due[slot], p.vouched, p.stops, p.unlikely = awake, false, nil, nil
}

// Begin starts a run, and returns how many lanes were fed. All go through Refresh, and after DropBroken through Join.
func (s *Screen) Begin() int {
	s.fresh, s.runs = s.fresh[:0], s.runs+1
	for i, word := range s.fed {
		for s.fed[i] = 0; word != 0; word &= word - 1 {
			s.fresh = append(s.fresh, s.lanes[i*64+bits.TrailingZeros64(word)]...)
		}
	}
	s.broken = append(s.broken[:0], make([]bool, len(s.fresh))...)
	return len(s.fresh)
}

// Refresh lets some of the run's lanes take in their events. It may be called for different lanes at once.
func (s *Screen) Refresh(from, to int, now time.Duration) {
	lanes := s.fresh[from:to]
	for _, l := range lanes {
		prefetch.Object(l)
	}
	const levels, apart = 3, 2
	prefetch.Pipeline(len(lanes), levels, apart, func(i, depth int) { lanes[i].prefetch(depth) }, func(i int) {
		if !lanes[i].refresh(now) {
			s.broken[from+i] = true
		}
	})
}

// DropBroken wakes the pairs of the lanes that could not take in their events.
func (s *Screen) DropBroken(wake func(slot int)) {
	for i, broken := range s.broken {
		if broken {
			s.drop(s.fresh[i], wake)
		}
	}
}

// prefetch fetches what refresh reads and writes, a level of pointers at a time, and what the lane's join will read.
func (l *lane) prefetch(depth int) {
	const recent = 16
	switch depth {
	case 0:
		l.track.PrefetchHead()
		prefetch.Slice(l.ties)
	case 1:
		l.track.PrefetchTail()
		coming := int(min(l.track.ReadyEnd()-l.end(), longRun))
		prefetch.Slice(l.keys[max(len(l.keys)-recent, 0):min(len(l.keys)+coming, cap(l.keys))])
	default:
		l.track.PrefetchKeys(l.end(), longRun)
	}
}

// Finish ends a run, once all its lanes are joined.
func (s *Screen) Finish() {
	for _, l := range s.fresh {
		l.rule.Account.Charge(l.steps / unitSteps)
		l.finish()
	}
	clear(s.fresh)
}

// Visit saves or restores a pair's part, with the lanes of which it is the first. Pairs must come in the order of their slots.
func (s *Screen) Visit(c *serial.Codec, slot int, tracks *[2]*track.Track, r *Rule) {
	tied := s.Tied(slot)
	if c.Bools(&tied); !tied {
		return
	}
	if c.Reading() {
		var lanes [2]*lane
		for side, t := range tracks {
			if lanes[side] = s.laneOf(t, r); lanes[side] == nil {
				lanes[side] = &lane{head: head{track: t}, rule: r}
			}
		}
		s.tie(slot, lanes)
	}
	serial.Near(c, &s.due[slot], awake)
	c.Bools(&s.stormy[slot])
	for _, l := range s.pairs[slot].lanes {
		if int(l.ties[0].slot) != slot {
			continue
		}
		l.visit(c)
		i := l.track.Index
		fed := s.fed[i/64]>>(i%64)&1 != 0
		if c.Bools(&fed); fed && c.Reading() {
			s.Feed(l.track)
		}
	}
}
