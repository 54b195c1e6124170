package detect

import "github.com/skewmon/skewmon/internal/judge/track"

// join finds the slab's stops: the new openings that have the class of an interval which they
// may overlap. It indexes the shorter side and passes over the longer, so that a hub costs
// each neighbour little.
func (p *pair) join(h *hand, s *slab) {
	few, many := &s.sides[0], &s.sides[1]
	if few.end-few.start > many.end-many.start {
		few, many = many, few
	}
	s.joined, s.opened, s.stops, s.unlikely = true, false, s.stops[:0], s.unlikely[:0]
	from, to := few.start, few.end
	for j := many.start; j < many.end; j += tileProbes {
		if len(s.stops) >= slabStops && s.endAt(many.label(j)) {
			break
		}
		n := min(many.end-j, tileProbes)
		load(&h.index.probes, many.keys, j, n)
		if n < many.end-many.start {
			from, to = few.within(from, h.index.probes[0]-track.KeyAt(many.lead+1), h.index.probes[n]+track.KeyAt(few.lead+1))
		}
		i := from
		if j+n <= many.next {
			// Swept events have met before.
			i = max(i, few.next)
		}
		for ; i < to; i += tileSide {
			p.joinTile(h, tile{[2]*stretch{few, many}, [2]int{i, j}}, min(to-i, tileSide), n)
		}
	}
	s.stops.sort()
	s.unlikely.sort()
}

// within returns the events from index i on that last until one key, and begin before another.
func (s *stretch) within(i int, first, last track.Key) (from, to int) {
	keys := s.keys[:s.end]
	for i+1 < len(keys) && keys[i+1].Before(first) {
		i++
	}
	for to = i; to < len(keys) && keys[to].Before(last); {
		to++
	}
	return i, to
}

// tile says where the filed events and the probes begin.
type tile struct {
	sides [2]*stretch
	first [2]int
}

func (p *pair) joinTile(h *hand, t tile, filed, probes int) {
	x := &h.index
	load(&x.filed, t.sides[0].keys, t.first[0], filed)
	x.file(uint8(filed))
	// A rule on distance takes a pass for each class that can meet an event's own.
	for aside := -track.Key(p.rule.near); aside != track.Key(p.rule.near)+1; aside++ {
		if near := x.narrow(x.probe(uint8(probes), aside), t.sides[0].lead, t.sides[1].lead); len(near) > 0 {
			h.work += len(near) / 4
			p.siftAll(h, &t, near)
		}
	}
}
