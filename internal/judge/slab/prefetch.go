package slab

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// The neighbours of prefetchedLanes are fetched together.
const prefetchedLanes = 16

// prefetchNeighbours fetches the keys that the lanes will meet. It follows one pointer at a time for them all, so that the misses overlap.
func prefetchNeighbours(lanes []*lane) {
	const line = 8
	for _, l := range lanes {
		prefetch.Object(l)
	}
	for _, l := range lanes {
		prefetch.Slice(l.ties)
	}
	for _, l := range lanes {
		for i := range l.ties {
			prefetch.Within[head](l.ties[i].other)
		}
	}
	for _, l := range lanes {
		for i := range l.ties {
			other := l.ties[i].other
			keys, n := other.keys, len(other.keys)-1
			prefetch.Lines(prefetch.Of(&other.clocks), prefetch.Of(&other.track), prefetch.Item(keys, n), prefetch.Item(keys, n-line),
				prefetch.Item(keys, n-min(2*line, other.added+line)), prefetch.Item(keys, n-min(3*line, other.added+line)))
			if other.added > 2*line {
				prefetch.Tail(keys, other.added+line)
			}
		}
	}
}

// prefetchStamps fetches those of the candidates that wait.
func (s *Slab) prefetchStamps() {
	ranges, near := make([]track.Events, 0, 2*siftedTogether), s.near
	for i := range s.unsifted {
		c := &s.unsifted[i]
		filed, probes := c.lanes()
		first, last, firstProbe, lastProbe := uint32(math.MaxUint32), uint32(0), uint32(math.MaxUint32), uint32(0)
		for _, two := range near[:c.count] {
			first, last, firstProbe, lastProbe = min(first, two), max(last, two), min(firstProbe, two<<16), max(lastProbe, two<<16)
		}
		ranges, near = append(ranges, filed.events(first>>16, last>>16), probes.events(firstProbe>>16, lastProbe>>16)), near[c.count:]
	}
	track.PrefetchStamps(ranges)
}

// prefetchStates follows prefetchStamps, for the candidates whose distance will be tested.
func (s *Slab) prefetchStates() {
	near := s.near
	for i := range s.unsifted {
		c := &s.unsifted[i]
		if c.lane.rule.Distance != nil {
			filed, probes := c.lanes()
			for _, two := range near[:c.count] {
				filed.track.PrefetchState(filed.base + uint64(two>>16))
				probes.track.PrefetchState(probes.base + uint64(uint16(two)))
			}
		}
		near = near[c.count:]
	}
}

func (c *candidates) lanes() (filed, probes *lane) {
	if c.swapped {
		return c.tie.other, c.lane
	}
	return c.lane, c.tie.other
}

func (l *lane) events(first, last uint32) track.Events {
	return track.Events{Track: l.track, First: l.base + uint64(first), Last: l.base + uint64(last)}
}
