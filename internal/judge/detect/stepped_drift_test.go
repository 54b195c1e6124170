package detect_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// steppingClock has b step ahead by 3 ms each minute. Its replies are 8 ms slower in every other 23 s.
type steppingClock struct {
	// drifts says that the steps only undo its drift. Otherwise there are four, and they stand.
	drifts bool
	// every is the ms between frames. jitter is the mean µs by which each way varies, and slowed what both lose for good after 130 s.
	every, jitter, slowed int64
}

// has reports whether any time has a status, once the steps that stand are over. The judge is restored now and then.
func (c steppingClock) has(t *testing.T, status verdict.Status) bool {
	r, rng := newRig(t, clash), rand.New(rand.NewPCG(1, 2))
	jitter := func() int64 { return int64(rng.ExpFloat64() * float64(c.jitter)) }
	for at := int64(0); at <= 1_200_000; at += c.every {
		fast, steps := min(at/60_000, 4)*3000, at > 0 && at%60_000 == 0 && (c.drifts || at <= 240_000)
		if c.drifts {
			fast = -at % 60_000 / 20
		}
		trip := 10_000 + min(at/130_000, 1)*c.slowed
		r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
		r.offer(frameOf(r.draft("b", at, ch(2), measured(fast-trip-jitter(), fast+trip+at/23_000%2*8000+jitter()), func(ev *event.Event) {
			if ev.Time += fast * us; steps {
				ev.Step = 3 * ms
			}
		})))
		if at%50_000 == 0 {
			r.settle()
			r.restore()
		}
	}
	r.finish()
	return slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == status && (c.drifts || v.To > t0+300_000*ms) })
}

func TestStepsThatUndoDriftDoNotAddUpBetweenRareFrames(t *testing.T) {
	t.Parallel()
	if (steppingClock{drifts: true, every: 1000}).has(t, verdict.Uncertain) {
		t.Error("a clock that is never over 3 ms out is in doubt")
	}
}

func TestJitterWearsDownNoStepsThatStand(t *testing.T) {
	t.Parallel()
	for _, jitter := range []int64{300, 1000} {
		if (steppingClock{every: 500, jitter: jitter}).has(t, verdict.Clear) {
			t.Errorf("with %d µs of jitter, a clock that has reported 12 ms of steps is clear", jitter)
		}
	}
}
