package detect_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// moves are some equal steps of a clock, of so many µs. They come after each of some equal waits from a time, in ms.
type moves struct {
	from, every, count, by int64
	// slews says that they are spread over those waits, and not reported.
	slews bool
}

// wanderer is b, a distant clock. Its path is slower from 34 s to 68 s. All is in µs.
type wanderer struct {
	fast, trip, jitter, slower int64
	moves                      []moves
}

// endsAs reports whether any of the last 10 s of 500 has a status.
func (w wanderer) endsAs(t *testing.T, status verdict.Status) bool {
	const frame = 250
	r, rng := newRig(t, clash), rand.New(rand.NewPCG(1, 2))
	for at := int64(0); at <= 500_000; at += frame {
		trip := func() int64 {
			usual := w.trip + int64(rng.ExpFloat64()*float64(w.jitter))
			if at > 34_000 && at < 68_000 {
				return usual + w.slower
			}
			return usual
		}
		var step int64
		for _, m := range w.moves {
			switch since := at - m.from; {
			case since <= 0 || since > m.count*m.every:
			case m.slews:
				w.fast += m.by * frame / m.every
			case since%m.every == 0:
				step += m.by
			}
		}
		w.fast += step
		r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
		r.offer(frameOf(r.draft("b", at, ch(2), measured(w.fast-trip(), w.fast+trip()), func(ev *event.Event) {
			ev.Time, ev.Step = ev.Time+w.fast*us, step*us
		})))
	}
	r.finish()
	return slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == status && v.To > t0+490_000*ms })
}

var backAndForth = []moves{{every: 25_000, count: 4, by: -3000}, {from: 170_000, every: 5000, count: 4, by: 3000}}

func TestSmallStepsThatAreUndoneOneByOneLeaveNoDoubt(t *testing.T) {
	t.Parallel()
	for _, slower := range []int64{0, 4000} {
		if (wanderer{trip: 10_000, jitter: 1000, slower: slower, moves: backAndForth}).endsAs(t, verdict.Uncertain) {
			t.Errorf("on a path that was %d µs slower for a time, the clock is in doubt 5 minutes after it was set right", slower)
		}
	}
}

func TestAHomeIsNotTakenBackToAPlaceThatSlewsHaveFalsified(t *testing.T) {
	t.Parallel()
	w := wanderer{fast: 2000, trip: 20_000, jitter: 100, moves: []moves{
		{10_000, 25_000, 4, -3000, false}, {150_000, 3000, 3, 3000, false}, {160_000, 10_000, 2, 4900, false},
		{190_000, 10_000, 2, -3000, false}, {250_000, 500, 2, 4000, true}, {261_000, 3000, 2, -3000, true},
		{268_000, 3000, 6, 1000, false}, {287_000, 10_000, 3, 3000, true}, {318_000, 3000, 3, -3000, false},
		{337_000, 3000, 2, -4900, false}, {344_000, 3000, 3, 4900, false},
	}}
	if w.endsAs(t, verdict.Clear) {
		t.Error("a clock that is 16 ms fast ends as clear")
	}
}
