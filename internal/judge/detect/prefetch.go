package detect

import (
	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// With tens of thousands of processes, nothing of one is still in the caches when its turn comes again.

// absorbAll lets what depends on each offer's process take in its frame.
func (d *Detector) absorbAll(offers []track.Offer) {
	const levels, apart = 5, 2
	prefetch.Pipeline(len(offers), levels, apart, func(i, depth int) {
		t := offers[i].Track
		if t == nil {
			return
		}
		switch w := d.watchersOf(t); {
		case depth == 0:
			prefetch.Object(w)
		case depth == 1:
			prefetch.Slice(w.guests)
		case len(w.guests) == 0:
		case depth == 2:
			prefetch.Object(w.guests[0])
		default:
			w.guests[0].clocks.Prefetch(depth - 3)
		}
	}, func(i int) {
		if t := offers[i].Track; t != nil {
			d.watchersOf(t).absorb(d)
		}
	})
}

// eachGuest visits the guests in order. It fetches each ahead of time, and two levels of what fetch asks for.
func (j *join) eachGuest(fetch func(g *guest, depth int), visit func(*guest)) {
	const levels, apart = 3, 4
	guests := j.guests
	prefetch.Pipeline(len(guests), levels, apart, func(i, depth int) {
		if depth == 0 {
			prefetch.Object(guests[i])
		} else {
			fetch(guests[i], depth-1)
		}
	}, func(i int) { visit(guests[i]) })
}

func (g *guest) prefetchClocks(depth int) { g.clocks.Prefetch(depth) }

func (g *guest) prefetchName(depth int) {
	if depth == 0 {
		prefetch.Text(g.Name)
	}
}
