package measure

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// history finds the legitimate states of one run. The true states say which lulls count, and each view
// dates them. The true disorder includes all of Proven's and lies within All's, which is why the range holds the truth.
type history struct {
	s *scenario.Scenario
	// begun has each view's spans, as accumulate gives them.
	begun [views][]stretch
	// lulls are the times between the true disorder, in order.
	lulls []stretch
	// strikes are the times at which faults struck, in order.
	strikes []time.Duration
	// spells holds the network faults that struck at all.
	spells map[uint64]bool
	// replayed holds what replay showed from each time, and failure is the program's in a replay.
	replay   Replay
	replayed map[time.Duration]bool
	failure  error
}

func newHistory(s *scenario.Scenario, spans [views][]span, strikes []world.Strike, replay Replay) *history {
	h := &history{s: s, spells: map[uint64]bool{}, replay: replay, replayed: map[time.Duration]bool{}}
	for view := range views {
		h.begun[view] = accumulate(spans[view], s.Duration)
	}
	var from time.Duration
	for _, next := range append(disorder(spans[True], s.Duration), stretch{from: s.Duration}) {
		if from < next.from {
			h.lulls = append(h.lulls, stretch{from: from, to: next.from})
		}
		from = next.to
	}
	slices.SortFunc(strikes, func(a, b world.Strike) int { return cmp.Compare(a.At, b.At) })
	for _, strike := range strikes {
		if strike.At >= s.Duration || strike.Spell != 0 && h.spells[strike.Spell] {
			continue
		}
		h.strikes, h.spells[strike.Spell] = append(h.strikes, strike.At), true
	}
	return h
}

// counts reports whether a lull began with a legitimate state. A replay knows nothing of later faults, so none can change that.
func (h *history) counts(view View, lull stretch) bool {
	switch {
	case h.replay != nil:
		return h.wouldLast(lull.from)
	case view == All:
		// A fault hides how the lull would have gone on, and may also have stopped the step that was to end it.
		return lull.to-lull.from >= h.s.Hold && !anyWithin(h.strikes, lull.from, lull.from+h.s.Hold)
	default:
		// One that is cut short gets the benefit of the doubt, but not at the top of the range, so that no winner rests on it.
		return lull.to-lull.from >= h.s.Hold || lull.to == h.s.Duration || anyWithin(h.strikes, lull.from, lull.to)
	}
}

// search finds the lulls that count.
type search struct {
	*history
	// latest is when one may begin at the latest.
	latest time.Duration
	// reached is the lull at which each view's last search ended. Going on from there keeps a
	// restless run from being read to its end for every fault.
	reached [views]int
}

// wait is the time from start to the next such lull. Calls must be in order of start.
func (s *search) wait(start time.Duration) (r Reading) {
	for view := range views {
		at, found := s.next(view, start)
		r[view] = Value{Milliseconds(max(at-start, 0)), !found}
	}
	return r
}

// next returns a view's date for that lull. If there is none, it returns the earliest that a longer run could have found.
func (s *search) next(view View, start time.Duration) (at time.Duration, found bool) {
	first := sort.Search(len(s.lulls), func(i int) bool { return s.lulls[i].to > start })
	for i := first; i < len(s.lulls); i = s.reached[view] {
		lull := stretch{from: max(s.lulls[i].from, start), to: s.lulls[i].to}
		if at = s.calmSince(view, lull.from); at < s.s.Duration && lull.from <= s.latest && s.counts(view, lull) {
			return at, true
		}
		s.reached[view] = max(s.reached[view], i+1)
	}
	return s.calmSince(view, s.s.Duration), false
}

// calmSince returns the end of all of a view's disorder that had begun by the given time.
func (h *history) calmSince(view View, at time.Duration) time.Duration {
	stretches := h.begun[view]
	if i := sort.Search(len(stretches), func(i int) bool { return stretches[i].from > at }); i > 0 {
		return stretches[i-1].to
	}
	return 0
}

// anyWithin reports whether any of the sorted times is after from, and by to.
func anyWithin(times []time.Duration, from, to time.Duration) bool {
	i, _ := slices.BinarySearch(times, from+1)
	return i < len(times) && times[i] <= to
}
