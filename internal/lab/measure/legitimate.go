package measure

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// history finds the legitimate states of one run. Convergence and recovery are both the
// wait for one, by the same test in every view. The true disorder includes all of
// Proven's and lies within All's, which is why the range holds the truth.
type history struct {
	s        *scenario.Scenario
	disorder [views][]stretch
	// margin is how far the monitor's times may be from true time.
	margin time.Duration
	// strikes are the times at which faults struck, in order.
	strikes []time.Duration
	// spells holds the network faults that struck at all.
	spells map[uint64]bool
	// cuts holds the strikes that may have cut a true lull short, in order.
	cuts []cut
	// replayed holds what replay showed of each lull, by its start, and failure is the program's in a replay.
	replay   Replay
	replayed map[time.Duration]undisturbed
	failure  error
	// searched is where each view's last search ended. Going on from there keeps a
	// restless run from being read to its end for every fault.
	searched [views]time.Duration
}

type cut struct {
	world.Strike
	lull stretch
}

func newHistory(s *scenario.Scenario, disorder [views][]stretch, margin time.Duration, strikes []world.Strike, replay Replay) *history {
	h := &history{s: s, disorder: disorder, margin: margin, spells: map[uint64]bool{}, replay: replay, replayed: map[time.Duration]undisturbed{}}
	slices.SortFunc(strikes, func(a, b world.Strike) int { return cmp.Compare(a.At, b.At) })
	for _, strike := range strikes {
		if strike.At >= s.Duration || strike.Spell != 0 && h.spells[strike.Spell] {
			continue
		}
		h.strikes, h.spells[strike.Spell] = append(h.strikes, strike.At), true
		lull := h.lullAt(strike.At)
		if lull.from >= strike.At || strike.Indirect && lull.to >= s.Duration {
			continue
		}
		// A direct strike settles it, which saves the replay.
		for n := len(h.cuts) - 1; !strike.Indirect && n >= 0 && h.cuts[n].Indirect && h.cuts[n].lull == lull; n-- {
			h.cuts = h.cuts[:n]
		}
		h.cuts = append(h.cuts, cut{strike, lull})
	}
	return h
}

// settling is the time from start to the next legitimate state. Calls must be in order of start.
func (h *history) settling(start time.Duration) (r Reading) {
	for view := range views {
		at, found := h.nextLegitimate(view, start)
		r[view], h.searched[view] = Value{Milliseconds(at - start), !found}, at
	}
	return r
}

// nextLegitimate returns the first time, from start on, that begins a lull which lasted.
// If there is none, it returns the earliest that a longer run could have found.
func (h *history) nextLegitimate(view View, start time.Duration) (at time.Duration, found bool) {
	stretches := h.disorder[view]
	at = max(start, h.searched[view])
	for _, next := range stretches[sort.Search(len(stretches), func(i int) bool { return stretches[i].to >= at }):] {
		if h.lasted(view, start, at, next) {
			return at, true
		}
		at = next.to
	}
	return at, h.lasted(view, start, at, stretch{from: h.s.Duration})
}

// lasted reports whether the lull before the next stretch lasted for a hold, or until a fault cut it short.
// One that ends sooner by itself is not legitimate, as towers were still about to act on old views.
func (h *history) lasted(view View, start, from time.Duration, next stretch) bool {
	if next.from-from >= h.s.Hold {
		return true
	}
	// Clocks can put a conflict before its cause, so the true clock says which came first.
	for _, c := range h.cuts[sort.Search(len(h.cuts), func(i int) bool { return h.cuts[i].At > from }):] {
		// Their error and the widening each bring it a margin forward. A crash can lose reports from any time before it.
		if next.from <= max(from, c.lull.from) || !next.blind && c.At > next.from+2*h.margin {
			break
		}
		if !c.Indirect || h.wouldHaveLasted(view, c.lull, start) {
			return true
		}
	}
	return false
}

// struck reports whether a fault struck after from, and by to.
func (h *history) struck(from, to time.Duration) bool {
	i, _ := slices.BinarySearch(h.strikes, from+1)
	return i < len(h.strikes) && h.strikes[i] <= to
}
