package slab

import (
	"math"
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/elements"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// Under a rule that needs a shared item, most states have one class. Slabs and the screen then join them by their elements.

// listScratch is what a Slab needs for that.
type listScratch struct {
	comparer elements.Comparer
	// For the screen, the index has a lane's events from the one at filedAt on.
	index   elements.Index
	filedAt int
	// marks is for a tile that spans chunks.
	marks [tileFiled]elements.Mark
}

func (s *Slab) lists() *listScratch {
	if s.listScratch == nil {
		s.listScratch = new(listScratch)
	}
	return s.listScratch
}

// unitChanges to a long list make comparing it a unit of work.
const unitChanges = 32

// MayShare reports whether the states after two events, whose classes meet, have what the rule needs them to share, if anything.
func (s *Slab) MayShare(by *track.Classifier, opening, other track.At) (may bool, work int) {
	if by.Sharing == nil {
		return true, 0
	}
	x, y := opening.Elements(by), other.Elements(by)
	// A state that has none is Wild, or meets only one that is.
	return x.Mark == 0 || y.Mark == 0 || s.lists().comparer.Share(x, y, by.Sharing.Flip), x.Changes() / unitChanges
}

// shares is MayShare for a sift, which it charges.
func (s *Slab) shares(opening, other track.At) bool {
	may, work := s.MayShare(s.filter.sharing, opening, other)
	s.sifted += 4 * work
	return may
}

// sharing returns the rule's classifier if that has Sharing, or else nil.
func (r *Rule) sharing() *track.Classifier {
	if r.By.Sharing == nil {
		return nil
	}
	return r.By
}

// passLists is pass for one tile, whose filed events are those from first up to end.
func (s *Slab) passLists(filed *stretch, first, end int, probes *stretch, from, to int) {
	by, index := s.rule.By, &s.lists().index
	room := s.lists().marks[:0]
	index.File(filed.marks(by, first, end, room), by.Sharing.Flip)
	hits := s.hits[:0]
	for j, mark := range probes.marks(by, from, to, room) {
		for mask := index.Probe(mark); mask != 0; mask &= mask - 1 {
			hits = append(hits, link(bits.TrailingZeros64(mask)*linkStep+j))
		}
	}
	s.siftTile(hits, filed, first, probes, from)
}

// marks returns those of the events from one index up to another. It appends them to room unless they lie in one chunk.
func (s *stretch) marks(by *track.Classifier, from, to int, room []elements.Mark) []elements.Mark {
	for from < to {
		e := s.at(from)
		some := e.Chunk.Elements(by).Marks[e.Index:]
		some = some[:min(len(some), to-from)]
		from += len(some)
		if from == to && len(room) == 0 {
			return some
		}
		room = append(room, some...)
	}
	return room
}

// joinLists ends joinTie, once the meeting is set. No event of the lane that was over before a label concerns it.
func (s *Slab) joinLists(l *lane, t *tie, label int64) bool {
	other, m, scratch := t.other, &s.meeting, s.lists()
	if l.size()-l.fresh > longRun && other.size() > longRun {
		return false
	}
	probes := other.keys
	if horizon := m.from + m.span; !probes[len(probes)-1].Before(horizon) {
		probes = probes[:lastBefore(probes, horizon)+2]
	}
	if label >= s.filedFrom {
		m.meetMarks(&scratch.index, l.keys, scratch.filedAt, probes, other.marks)
	} else {
		if s.filedFrom == math.MaxInt64 && len(l.ties) < hubTies {
			l.prefetchMarks()
		}
		// A little more is filed, so that the index serves the lane's other ties too.
		label -= (l.screened - label) >> 2
		first := lastBefore(l.keys[:l.fresh], track.KeyAt(label))
		for i := first; i < l.size(); i += elements.IndexRoom {
			scratch.index.File(l.marks[i:min(i+elements.IndexRoom, l.size())], l.rule.By.Sharing.Flip)
			m.meetMarks(&scratch.index, l.keys, i, probes, other.marks)
		}
		scratch.filedAt, s.filedFrom = first, label
		if l.size()-first > elements.IndexRoom {
			s.filedFrom = math.MaxInt64
		}
	}
	return m.found < mostNear
}

// prefetchMarks fetches the newest of the lane's neighbours.
func (l *lane) prefetchMarks() {
	const recent = 24
	for i := range l.ties {
		marks := l.ties[i].other.marks
		prefetch.Slice(marks[max(len(marks)-recent, 0):])
	}
}

// meetMarks is meet for an index of elements, which has the filed events from the one at first on.
func (m *meeting) meetMarks(x *elements.Index, filed []track.Key, first int, probes []track.Key, marks []elements.Mark) {
	oldest := m.from - m.filedLead
	for j := len(probes) - 2; j >= 0; j-- {
		for mask := x.Probe(marks[j]); mask != 0; mask &= mask - 1 {
			i := first + bits.TrailingZeros64(mask)
			m.near[m.found%mostNear] = uint32(i<<16 | j)
			m.found += m.lasts(filed[i+1], probes[j]) & m.begins(filed[i], probes[j+1]) & m.isNew(filed[i], probes[j])
		}
		if probes[j].Before(oldest) {
			break
		}
	}
}

// visitMarks ends lane.visit.
func (l *lane) visitMarks(c *serial.Codec) {
	if l.rule.By.Sharing == nil {
		return
	}
	if c.Reading() {
		l.marks = slices.Repeat([]elements.Mark{elements.Long}, max(l.size(), 0))
	}
	for i := 0; i < len(l.marks) && c.Since(21); i++ {
		serial.Ints(c, (*uint64)(&l.marks[i]))
	}
}
