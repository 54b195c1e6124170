package measure

import (
	"cmp"
	"iter"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
)

// Replay plays a run on from one time to another, left alone: no fault begins, and no tower comes back.
// It returns how each tower stands at first, with its last state even if it is down, and then the changes of each instant.
type Replay func(from, until time.Duration) (towers []Change, instants iter.Seq[[]Change])

// wouldLast reports whether a true lull, left alone from the given time, goes on for a hold.
func (h *history) wouldLast(from time.Duration) bool {
	lasts, known := h.replayed[from]
	if !known {
		var err error
		lasts, err = h.staysCalm(from, from+h.s.Hold)
		h.replayed[from], h.failure = lasts, cmp.Or(h.failure, err)
	}
	return lasts
}

func (h *history) staysCalm(from, until time.Duration) (calm bool, err error) {
	defer scenario.CatchProgram(&err)
	towers, instants := h.replay(from, until)
	x, matcher, encode := newSettler(h.s), h.s.Rules.Rules[0].NewMatcher(), h.s.Encoder()
	for _, c := range towers {
		x.states[c.Tower] = c.State
		x.take(c)
	}
	for changes := range instants {
		for _, c := range changes {
			x.take(c)
		}
		for _, c := range changes {
			for _, n := range h.s.Graph.Neighbours[c.Tower] {
				if a, b := min(c.Tower, n), max(c.Tower, n); x.up[n] {
					if found, err := inConflict(h.s, matcher, a, b, encode(x.states[a]), encode(x.states[b])); found || err != nil {
						return false, err
					}
				}
			}
		}
		if x.judge(changes[0].At, false); x.unsettled {
			return false, nil
		}
	}
	return true, nil
}
