package measure

import (
	"slices"
	"sort"
	"time"
)

// maxReplays keeps the work of measuring a run in proportion to its length.
const maxReplays = 32

// Replay plays a run again up to until, without the pauses and network faults that struck after from.
type Replay func(from, until time.Duration) Record

// undisturbed is how a lull would have gone with no pause or network fault in it.
type undisturbed struct {
	end time.Duration
	// struck is when another fault last struck in it, or never.
	struck time.Duration
}

// wouldHaveLasted reports whether pauses and network faults alone kept a true lull from lasting, counted from start.
// Where no replay can tell, they take the blame, but not at the top of the range, so that no winner rests on it.
func (h *history) wouldHaveLasted(view View, lull stretch, start time.Duration) bool {
	u, known := h.replayed[lull.from]
	if !known {
		if h.replay == nil || len(h.replayed) == maxReplays {
			return view != All
		}
		u = h.replayLull(lull)
		h.replayed[lull.from] = u
	}
	start = max(start, lull.from)
	return u.end > lull.to && (u.end-start >= h.s.Hold || u.struck > start)
}

func (h *history) replayLull(lull stretch) undisturbed {
	record := h.replay(lull.from, min(lull.to+h.s.Hold, h.s.Duration))
	edges, unsettled, err := trueSpans(h.s, record.Changes)
	if err != nil {
		h.failure = err
	}
	u := undisturbed{end: h.s.Duration, struck: never}
	for _, x := range slices.Concat(edges, unsettled) {
		if x.standing != legitimate && x.to > lull.from {
			u.end = min(u.end, x.from)
		}
	}
	for _, strike := range record.Strikes {
		if !strike.Indirect && strike.At <= u.end && strike.At < h.s.Duration {
			u.struck = max(u.struck, strike.At)
		}
	}
	return u
}

// lullAt returns the true lull that ends first from the given time on.
func (h *history) lullAt(at time.Duration) stretch {
	truth, lull := h.disorder[True], stretch{to: h.s.Duration}
	i := sort.Search(len(truth), func(i int) bool { return truth[i].from >= at })
	if i > 0 {
		lull.from = truth[i-1].to
	}
	if i < len(truth) {
		lull.to = truth[i].from
	}
	return lull
}
