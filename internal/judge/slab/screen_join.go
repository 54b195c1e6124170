package slab

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// longRun is the number of events on both sides from which slabs are quicker than the screen.
const longRun = 256

// Join screens some of the run's lanes, with the slab as its scratch space, and appends the slots of the
// pairs that must wake. Different slabs may join different lanes at once.
func (s *Screen) Join(from, to int, with *Slab, woken []int32) []int32 {
	lanes := s.fresh[from:to]
	with.touched = touchNeighbours(lanes)
	for _, l := range lanes {
		if l.fresh < l.size() {
			woken = s.joinLane(l, with, woken)
		}
	}
	return woken
}

// touchNeighbours brings what the joins will read into the caches. In so short a loop the misses overlap.
func touchNeighbours(lanes []*lane) (sum uint64) {
	const line = 8
	for _, l := range lanes {
		for i := range l.ties {
			t := &l.ties[i]
			keys := t.other.keys
			sum += t.other.clocks.ref + t.other.base + uint64(keys[len(keys)-1]+keys[max(len(keys)-1-line, 0)])
		}
	}
	return sum
}

// joinLane screens the sleeping pairs that waited for a lane. Each has one such lane, which is the only one to write to it.
func (s *Screen) joinLane(l *lane, with *Slab, woken []int32) []int32 {
	with.filedFrom, with.sifted = math.MaxInt64, 0
	with.stops, with.unlikely = with.stops[:0], with.unlikely[:0]
	for i := range l.ties {
		t := &l.ties[i]
		other := t.other
		// The first side wins ties. Only that lane may read the pair's due time, as another worker may be writing it.
		if other.screened-l.screened < int64(t.side) || s.due[t.slot] == awake {
			continue
		}
		horizon := min(l.newest, other.newest)
		// A pair leaves a chunk while that is still in memory.
		wakes := horizon >= s.due[t.slot] || l.begins(l.screened, horizon) || other.begins(l.screened, horizon)
		if vouched := s.joinTie(l, t, horizon, with); wakes || !vouched || with.HasStops() {
			s.leaveStops(t.slot, with, vouched)
			woken = append(woken, t.slot)
		}
	}
	l.work = 1 + (len(l.ties)+with.sifted)>>2
	return woken
}

// leaveStops moves the slab's stops to where a pair that wakes will find them, if they are all that it has.
func (s *Screen) leaveStops(slot int32, from *Slab, vouched bool) {
	s.due[slot] = awake
	if p := &s.pairs[slot]; vouched {
		from.sortStops()
		p.vouched, p.stops, p.unlikely = true, append(p.stops, from.stops...), append(p.unlikely, from.unlikely...)
	}
	from.stops, from.unlikely = from.stops[:0], from.unlikely[:0]
}

// begins reports whether the lane's newest chunk does so after one label, and by another.
func (l *lane) begins(after, by int64) bool { return uint64(l.chunkFrom-after-1) < uint64(by-after) }

// joinTie finds the stops of a pair from the label that a lane had reached up to a horizon. It reports whether it could.
func (s *Screen) joinTie(l *lane, t *tie, horizon int64, with *Slab) bool {
	other, r, from, m := t.other, l.rule, l.screened, &with.meeting
	m.from, m.span = track.KeyAt(from), track.KeyAt(horizon-from+1)
	bounded := r.Refute && l.clocks.ref == other.clocks.ref && l.clocks.ref != 0
	lead, otherLead := l.clocks.QuickLeads(&other.clocks.LabelError, from, r.Epsilon, bounded)
	if other.newest-from >= laneSpan || l.oldest >= from-otherLead-1 || other.oldest >= from-lead-1 {
		return false
	}
	m.filedLead, m.probeLead = track.KeyAt(lead+1), track.KeyAt(otherLead+1)
	if l.marks != nil {
		return with.joinLists(l, t, from-otherLead, s.stormy[t.slot])
	}
	index, filed, probes := l.index, l, other
	switch {
	case index != nil:
	case other.index != nil:
		index, filed, probes = other.index, other, l
		m.filedLead, m.probeLead = m.probeLead, m.filedLead
	case l.size()-l.fresh > longRun && other.size() > longRun:
		return false
	default:
		index = &with.index
		if from-otherLead < with.filedFrom {
			with.fileFrom(l, from-otherLead-otherLead>>2)
		}
	}
	keys := probes.keys
	if probes.newest > horizon {
		keys = keys[:lastBefore(keys, m.from+m.span)+2]
	}
	// A rule on distance takes a round for each class that can meet an event's own.
	for m.aside = -track.Key(r.Near); m.aside != track.Key(r.Near)+1; m.aside++ {
		if !m.meet(index, filed, keys) || m.found > 0 && !with.siftLanes(l, t, filed == l, s.stormy[t.slot]) {
			return false
		}
	}
	return true
}

// fileFrom indexes a lane's events from the last before a label.
func (s *Slab) fileFrom(l *lane, label int64) {
	i := lastBefore(l.keys[:l.fresh], track.KeyAt(label))
	s.index.clear()
	s.index.file(l.keys[i:l.size()], i)
	s.filedFrom = label
}

// lastBefore returns the index of the last key before the given one, or 0. It is mostly one of the last few.
func lastBefore(keys []track.Key, at track.Key) int {
	const few = 12
	i := len(keys) - 1
	if i > few && !keys[i-few].Before(at) {
		return firstFrom(keys[:i-few], 1, at) - 1
	}
	for i > 0 && !keys[i].Before(at) {
		i--
	}
	return i
}

// meeting finds the events of two lanes that are equal in class and near in time.
type meeting struct {
	// The later of two must be within span of from. The leads are as in a stretch.
	from, span                  track.Key
	filedLead, probeLead, aside track.Key
	// near has the indexes of a filed event and of a probe, 16 bits each, for those of the hits that were found.
	hits, found uint64
	near        [1 << 12]uint32
}

// meet lists what is near, unless there are too many hits. The last probe only says when the one before is over.
// The index must chain the filed lane's later events first.
func (m *meeting) meet(x *classIndex, filed *lane, probes []track.Key) bool {
	oldest := m.from - m.filedLead
	m.hits, m.found = 0, 0
	for j := len(probes) - 1; j > 0; {
		j--
		for l := *x.slot(probes[j] + m.aside); l >= x.base; {
			i := l.offset()
			end, start := filed.keys[i+1], filed.keys[i]
			later := max(int64(start-m.from), int64(probes[j]-m.from))
			if int64(probes[j]-end-m.probeLead)&^later >= 0 {
				// It and all before it were over, or have met this probe before.
				break
			}
			l, m.near[m.found%uint64(len(m.near))] = x.before[i], uint32(i<<16|j)
			m.found += uint64((later-int64(m.span))&int64(start-probes[j+1]-m.filedLead)) >> 63
			m.hits++
			if m.hits == uint64(len(m.near)) {
				return false
			}
		}
		if probes[j].Before(oldest) {
			break
		}
	}
	return true
}

// siftLanes sifts what the meeting has found, for a pair that waited for a lane. It reports false in a storm.
func (s *Slab) siftLanes(l *lane, t *tie, isFiled, stormy bool) bool {
	filed, probes, m := &s.sides[0], &s.sides[1], &s.meeting
	if l.expired() || t.other.expired() {
		return false
	}
	filed.borrow(l, int(t.side), m.from+m.span)
	probes.borrow(t.other, int(1-t.side), m.from+m.span)
	// Its earlier openings were screened with all that they can meet.
	filed.next = l.fresh
	filed.known, probes.known = &t.hears, &t.heard
	if !isFiled {
		filed, probes = probes, filed
	}
	s.filter = Filter{Near: l.rule.Near, Refute: l.rule.Refute, Stormy: stormy, sharing: l.rule.sharing()}
	s.measured = filed.outline.Measured() && probes.outline.Measured()
	s.sifted += int(m.found)
	const several = 3
	if first, last := m.near[m.found-1], m.near[0]; s.measured && m.found >= several {
		filed.prefetchStamps(int(first>>16), int(last>>16))
		probes.prefetchStamps(int(uint16(first)), int(uint16(last)))
	}
	for _, two := range m.near[:m.found] {
		s.siftTwo(filed, int(two>>16), probes, int(uint16(two)))
		if len(s.stops) >= slabStops {
			return false
		}
	}
	return true
}

func (l *lane) expired() bool { return l.base < l.track.Oldest() }

func (s *stretch) prefetchStamps(i, j int) {
	s.newest.PrefetchStamps(max(min(i, j)-s.first, 0), max(i, j, s.first)-s.first)
}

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
