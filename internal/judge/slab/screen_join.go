package slab

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// longRun is the number of events on both sides from which slabs are quicker than the screen.
const longRun = 256

// mostNear bounds the events of one class and time that the screen takes from a pair at once.
const mostNear = 1 << 12

// Join screens some of the run's lanes, with the slab as its scratch space, and appends the slots of the
// pairs that must wake. Different slabs may join different lanes at once.
func (s *Screen) Join(from, to int, with *Slab, woken []int32) []int32 {
	if with.run != s.runs {
		with.run, with.kept = s.runs, with.kept[:0]
	}
	with.stops, with.unlikely = with.stops[:0], with.unlikely[:0]
	with.unsifted, with.near = with.unsifted[:0], with.near[:0]
	for lanes := range slices.Chunk(s.fresh[from:to], prefetchedLanes) {
		prefetchNeighbours(lanes)
		for _, l := range lanes {
			if l.fresh < l.size() {
				woken = s.joinLane(l, with, woken)
			}
		}
	}
	return s.siftAll(with, woken)
}

// joinLane screens the sleeping pairs that waited for a lane. Each has one such lane, which is the only one to write to it.
func (s *Screen) joinLane(l *lane, with *Slab, woken []int32) []int32 {
	m := &with.meeting
	with.filedFrom, l.steps = math.MaxInt64, unitSteps+len(l.ties)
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
		switch joined := with.joinTie(l, t, horizon); {
		case joined && m.found > 0:
			with.near = append(with.near, m.near[:m.found]...)
			with.unsifted = append(with.unsifted, candidates{l, t, m.from + m.span, int(m.found), m.swapped, wakes})
			if len(with.unsifted) == siftedTogether || len(with.near) >= mostNear {
				woken = s.siftAll(with, woken)
			}
		case wakes || !joined:
			s.leaveStops(t.slot, with, joined)
			woken = append(woken, t.slot)
		}
	}
	return woken
}

// leaveStops moves the slab's stops to where a pair that wakes will find them, if they are all that it has.
func (s *Screen) leaveStops(slot int32, from *Slab, vouched bool) {
	s.due[slot] = awake
	if p := &s.pairs[slot]; vouched {
		from.sortStops()
		p.vouched, p.stops, p.unlikely = true, from.keep(from.stops), from.keep(from.unlikely)
	}
	from.stops, from.unlikely = from.stops[:0], from.unlikely[:0]
}

// keep copies stops to memory that lasts until the screen's next run. A list for each pair would cost a cache miss at both ends.
func (s *Slab) keep(list stops) stops {
	s.kept = append(s.kept, list...)
	return s.kept[len(s.kept)-len(list):]
}

// begins reports whether the lane's newest chunk does so after one label, and by another.
func (l *lane) begins(after, by int64) bool { return uint64(l.chunkFrom-after-1) < uint64(by-after) }

// joinTie leaves in the meeting a pair's candidates from the label that a lane had reached up to a horizon. It reports whether it could.
func (s *Slab) joinTie(l *lane, t *tie, horizon int64) bool {
	other, r, from, m := t.other, l.rule, l.screened, &s.meeting
	m.from, m.span, m.found, m.swapped = track.KeyAt(from), track.KeyAt(horizon-from+1), 0, false
	bounded := r.Refute && l.clocks.ref == other.clocks.ref && l.clocks.ref != 0
	lead, otherLead := l.clocks.QuickLeads(&other.clocks.LabelError, from, r.Epsilon, bounded)
	if other.newest-from >= laneSpan || l.oldest >= from-otherLead-1 || other.oldest >= from-lead-1 {
		return false
	}
	m.filedLead, m.probeLead = track.KeyAt(lead+1), track.KeyAt(otherLead+1)
	if l.marks != nil {
		return s.joinLists(l, t, from-otherLead)
	}
	if r.Distance.HasFamilies() && r.mixes(l.between(from-otherLead-1, horizon), other.between(from-lead-1, horizon)) {
		return false
	}
	index, filed, probes := l.index, l, other
	switch {
	case index != nil:
	case other.index != nil:
		index, filed, probes = other.index, other, l
		m.filedLead, m.probeLead, m.swapped = m.probeLead, m.filedLead, true
	case l.size()-l.fresh > longRun && other.size() > longRun:
		return false
	default:
		index = &s.index
		if from-otherLead < s.filedFrom {
			s.fileFrom(l, from-otherLead-otherLead>>2)
		}
	}
	keys := probes.keys
	if probes.newest > horizon {
		keys = keys[:lastBefore(keys, m.from+m.span)+2]
	}
	// A rule on distance takes a round for each class that can meet an event's own.
	for m.aside = -track.Key(r.Near); m.aside != track.Key(r.Near)+1; m.aside++ {
		if !m.meet(index, filed.keys, keys) {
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
	return firstFrom(keys, 1, at) - 1
}

// meeting finds the events of two lanes that are equal in class and near in time.
type meeting struct {
	// The later of two must be within span of from. The leads are as in a stretch.
	from, span                  track.Key
	filedLead, probeLead, aside track.Key
	// near has the indexes of a filed event and of a probe, 16 bits each, for those of the hits that were found.
	found uint64
	near  [mostNear]uint32
	// swapped says that the filed lane is not the one that the pair waited for.
	swapped bool
	hits    hitList
	carry   uint64
}

// meet lists what is near, unless there are too many hits. The last probe only says when the one before is over.
// The index must chain the filed lane's later events first.
func (m *meeting) meet(x *classIndex, filed, probes []track.Key) bool {
	const stride, together = 4, 64
	end := len(probes) - 1
	first := end - 1
	for oldest := m.from - m.filedLead; first > 0 && !probes[first].Before(oldest); {
		first -= stride
	}
	for j := max(first, 0); j < end; j += together {
		some := probes[j : min(j+together, end)+1]
		n := x.probe(&m.hits, some[:len(some)-1], m.aside, x.carry())
		if n == 0 {
			continue
		}
		if n = m.follow(x, n, filed, some); n > mostHits || m.found+n > mostNear {
			return false
		}
		for _, hit := range m.hits[:n] {
			m.near[m.found%mostNear] = uint32(hit.offset()<<16 + hit.probe() + j)
			m.found += m.isNew(filed[hit.offset()], some[hit.probe()])
		}
	}
	return true
}

// follow replaces n hits with all in their chains that may overlap, and returns how many those are. That is over mostHits if it gave up.
// It has just few enough variables for the registers.
//
//go:noinline
func (m *meeting) follow(x *classIndex, n uint64, filed, probes []track.Key) (kept uint64) {
	const room = uint64(len(m.hits))
	m.carry = x.carry()
	for k := uint64(0); k < n; k++ {
		if k == mostHits {
			return mostHits + 1
		}
		hit := m.hits[k%room]
		m.hits[kept%room], m.hits[n%room] = hit, x.before[hit.offset()]+hit%linkStep
		lasts := m.lasts(filed[hit.offset()+1], probes[hit.probe()])
		kept += lasts & m.begins(filed[hit.offset()], probes[hit.probe()+1])
		n += lasts & ((uint64(m.hits[n%room]) + m.carry) >> 32)
	}
	return kept
}

// lasts gives 1 unless a filed interval, and so all before it, was over well before a probe.
func (m *meeting) lasts(end, probe track.Key) uint64 { return uint64(probe-end-m.probeLead) >> 63 }

// begins gives 1 unless a probe was over well before a filed event.
func (m *meeting) begins(filed, end track.Key) uint64 { return uint64(filed-end-m.filedLead) >> 63 }

// isNew gives 1 if the later of two events is in the span.
func (m *meeting) isNew(filed, probe track.Key) uint64 {
	later := track.Key(max(int64(filed-m.from), int64(probe-m.from)))
	return uint64((later-m.span)&^later) >> 63
}
