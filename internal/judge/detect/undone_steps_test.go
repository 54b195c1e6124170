package detect_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b is 10 ms away, with 1 ms of jitter. It steps back by 3 ms four times, and later undoes each.
func TestSmallStepsThatAreUndoneOneByOneLeaveNoDoubt(t *testing.T) {
	t.Parallel()
	steps := map[int64]int64{25_000: -3, 50_000: -3, 75_000: -3, 100_000: -3, 175_000: 3, 180_000: 3, 185_000: 3, 190_000: 3}
	for _, slower := range []int64{0, 4000} {
		r, rng := newRig(t, clash), rand.New(rand.NewPCG(1, 2))
		var fast int64
		for at := int64(0); at <= 500_000; at += 250 {
			trip := func() int64 {
				if at > 34_000 && at < 68_000 {
					return 10_000 + slower + int64(rng.ExpFloat64()*1000)
				}
				return 10_000 + int64(rng.ExpFloat64()*1000)
			}
			fast += steps[at] * 1000
			r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
			r.offer(frameOf(r.draft("b", at, ch(2), measured(fast-trip(), fast+trip()), func(ev *event.Event) {
				ev.Time, ev.Step = ev.Time+fast*us, steps[at]*ms
			})))
		}
		if r.finish(); slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Uncertain && v.To > t0+490_000*ms }) {
			t.Errorf("on a path that was %d µs slower for a time, the clock is in doubt 5 minutes after it was set right", slower)
		}
	}
}
