package detect

import (
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// With tens of thousands of processes, nothing of one is still in the caches when its turn comes again.

// rouseAll schedules the predicates that wait for each offer's process.
func (d *Detector) rouseAll(saved []*track.Offer) {
	const levels, apart = 2, 4
	prefetch.Pipeline(len(saved), levels, apart, func(i, depth int) {
		if w := d.watchersOf(saved[i].Track); depth == 0 {
			prefetch.Object(w)
		} else {
			prefetch.Slice(w.slots)
			prefetch.Slice(w.readers)
		}
	}, func(i int) { d.rouse(saved[i].Track, saved[i].Quiet) })
}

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

// prefetchWoken fetches what gatherWoken reads of the first predicates that it will find.
func (d *Detector) prefetchWoken() {
	left := 1024
	for i := 0; i < len(d.runnable) && left > 0; i++ {
		for word := d.runnable[i]; word != 0; word, left = word&(word-1), left-1 {
			if p := d.predicates[i*64+bits.TrailingZeros64(word)]; p != nil {
				prefetch.Lines(prefetch.Of(&p.slot), prefetch.Of(&p.dozing), prefetch.Of(&p.queued), prefetch.Of(&p.parked), prefetch.Of(&p.rule), prefetch.Of(&p.at))
			}
		}
	}
}

// prefetchedTurns are fetched together.
const prefetchedTurns = 8

// prefetchTurns fetches what the coming turns of pairs will read. That is about a hundred cache lines for each, up to five
// pointers away. It follows one pointer at a time for them all, so that the misses overlap.
func (d *Detector) prefetchTurns(turns []turn) {
	for i := range turns {
		prefetch.Within[pair](d.predicates[turns[i].slot])
		d.screen.Prefetch(turns[i].slot)
	}
	sides := make([]track.Fetch, 0, 2*prefetchedTurns)
	for i := range turns {
		p, ok := d.predicates[turns[i].slot].body.(*pair)
		if !ok || p.dozing {
			continue
		}
		match, matches := d.screen.Foresee(p.slot)
		if p.task != none {
			match[p.last], match[1-p.last], matches = p.next[p.last]-1, p.partner, true
		}
		for s, t := range &p.track {
			sides = append(sides, track.Fetch{Track: t, Next: p.next[s], Match: match[s], Matches: matches})
		}
		prefetch.Object(p.chains)
	}
	track.FetchAll(sides)
	for i := range sides {
		prefetch.Object(&d.watchers[sides[i].Track.Index].dozing)
	}
}

// prefetchOutcome does the same for carryOut, which works alone on what other cores have written.
func (d *Detector) prefetchOutcome(turns []turn) {
	const apart = 3
	if len(turns) > 3*apart {
		if p := d.predicates[turns[3*apart].slot]; p != nil {
			prefetch.Lines(prefetch.Of(&p.slot), prefetch.Of(&p.body), prefetch.Of(&p.listed), prefetch.Of(&p.suffixed), prefetch.Of(&p.rule), prefetch.Of(&p.held))
		}
		prefetch.Slice(turns[3*apart].verdicts)
	}
	if len(turns) > 2*apart && len(turns[2*apart].verdicts) > 0 {
		prefetch.Object(turns[2*apart].verdicts[0].Predicate)
	}
	if len(turns) <= apart || len(turns[apart].verdicts) == 0 {
		return
	}
	last := &turns[apart].verdicts[len(turns[apart].verdicts)-1]
	prefetch.Slice(last.Intervals)
	if d.config.Foresee != nil {
		d.config.Foresee(last.Predicate)
	}
}
