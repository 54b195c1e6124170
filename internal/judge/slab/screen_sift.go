package slab

import "github.com/skewmon/skewmon/internal/judge/track"

// Most candidates are settled by a direct message. The stamps lie in memory that no cache holds, so
// the candidates of siftedTogether pairs wait until their stamps have been fetched.
const siftedTogether = 32

// unitSteps are a unit of work. A tie or a candidate is one.
const unitSteps = 4

// candidates describes a pair's part of Slab.near.
type candidates struct {
	// The pair waited for this lane.
	lane *lane
	tie  *tie
	// All their events are before this key.
	before track.Key
	count  int
	// swapped is as in the meeting, and wakes says that the pair does so whatever they come to.
	swapped, wakes bool
}

// siftAll sifts the candidates that wait, and appends the slots of the pairs that must wake.
func (s *Screen) siftAll(with *Slab, woken []int32) []int32 {
	with.prefetchStamps()
	with.prefetchStates()
	near := with.near
	for i := range with.unsifted {
		c := &with.unsifted[i]
		with.sifted = c.count
		s.setFilter(&with.filter, c)
		if vouched := with.siftLanes(c, near[:c.count]); c.wakes || !vouched || with.HasStops() {
			s.leaveStops(c.tie.slot, with, vouched)
			woken = append(woken, c.tie.slot)
		}
		c.lane.steps, near = c.lane.steps+with.sifted, near[c.count:]
	}
	clear(with.unsifted)
	with.unsifted, with.near = with.unsifted[:0], with.near[:0]
	return woken
}

// setFilter writes in place, since a copy of fields that were just stored must wait for them.
func (s *Screen) setFilter(f *Filter, c *candidates) {
	r, slot := c.lane.rule, c.tie.slot
	f.Near, f.Refute, f.Stormy = r.Near, r.Refute, s.stormy[slot]
	f.Chains, f.Link, f.sharing, f.distance = nil, nil, r.sharing(), r.Distance
	if r.Distance != nil {
		if s.links[slot] == nil {
			s.links[slot] = r.LinkOf([]*track.Track{c.lane.track, c.tie.other.track})
		}
		f.Link = s.links[slot]
	}
}

// siftLanes finds one pair's stops. It reports false in a storm.
func (s *Slab) siftLanes(c *candidates, near []uint32) bool {
	filed, probes, l, t := &s.sides[0], &s.sides[1], c.lane, c.tie
	if l.expired() || t.other.expired() {
		return false
	}
	filed.borrow(l, int(t.side), c.before)
	probes.borrow(t.other, int(1-t.side), c.before)
	// Its earlier openings were screened with all that they can meet.
	filed.next = l.fresh
	filed.known, probes.known = &t.hears, &t.heard
	if c.swapped {
		filed, probes = probes, filed
	}
	s.measured = filed.outline.Measured() && probes.outline.Measured()
	for _, two := range s.unheard(near, filed, probes) {
		s.siftTwo(filed, int(two>>16), probes, int(uint16(two)))
		if len(s.stops) >= slabStops {
			return false
		}
	}
	return true
}

func (l *lane) expired() bool { return l.base < l.track.Oldest() }

// borrow makes the stretch stand for a lane, as far as is needed to sift the events before a key. Beside a late process, those are in an older chunk.
func (s *stretch) borrow(l *lane, side int, before track.Key) {
	last := l.size() - 1
	if !track.KeyAt(l.chunkFrom).Before(before) {
		last = lastBefore(l.keys[:l.size()], before)
	}
	e := l.track.At(l.base + uint64(last))
	s.track, s.keys, s.newest, s.outline = l.track, l.keys[:l.size()], e.Chunk, &e.Chunk.Outline
	s.base, s.side, s.first, s.next, s.end, s.opened = l.base, side, last-e.Index, 0, l.size(), false
}
