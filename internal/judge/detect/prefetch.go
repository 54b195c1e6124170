package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// With tens of thousands of processes, nothing of one is still in the caches when its turn comes again.

// absorbAll lets what depends on each offer's process take in its frame. It overwrites the list.
func (d *Detector) absorbAll(saved []*track.Offer) {
	const levels, apart = 4, 2
	saved = slices.DeleteFunc(saved, func(o *track.Offer) bool {
		w := d.watchersOf(o.Track)
		return len(w.members)+len(w.guests) == 0
	})
	prefetch.Pipeline(len(saved), levels, apart, func(i, depth int) {
		switch w := d.watchersOf(saved[i].Track); {
		case len(w.guests) == 0:
		case depth == 0:
			prefetch.Slice(w.guests)
		case depth == 1:
			prefetch.Object(w.guests[0])
		default:
			w.guests[0].clocks.Prefetch(depth - 2)
		}
	}, func(i int) { d.watchersOf(saved[i].Track).absorb(d) })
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
