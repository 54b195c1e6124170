package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/event"
)

// acked follows measured, for an event made before the process heard of later ones.
func acked(seq uint64) func(*event.Event) {
	return func(ev *event.Event) { ev.Measured.Acked = seq }
}

// clashSlowly has a, on a network of 4 ms each way, join b on channel 7 for 200 ms.
func clashSlowly(r *rig, saved uint64, lo, hi int64) {
	r.send("b", 0, ch(7), measured(-50, 50))
	r.send("b", 400, measured(-50, 50))
	r.send("a", 0, ch(1), measured(-4000, 4000))
	r.send("a", 50, measured(-4000, 4000), acked(saved))
	r.send("a", 100, ch(7), measured(lo, hi), acked(saved))
	r.send("a", 300, ch(1), measured(lo, hi), acked(saved))
}

func violations(r *rig) (n int) {
	for _, v := range r.verdicts {
		if len(v.Intervals) > 0 {
			n++
		}
	}
	return n
}

func TestANetworkThatHasProvedSlowIsNotWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		saved  uint64
		lo, hi int64
		want   int
	}{
		"as wide as before":            {1, -4000, 4000, 1},
		"wider by no more than a jump": {1, -9000, 9000, 1},
		"not yet known to be slow":     {0, -4000, 4000, 0},
		"it may have jumped back":      {1, -9001, 4000, 0},
		"it may have jumped forward":   {1, -4000, 9001, 0},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				if clashSlowly(r, c.saved, c.lo, c.hi); violations(r) != c.want {
					r.Fatalf("before a fresh measurement, the verdicts are:\n%s", r.transcript())
				}
			})
		})
	}
}

func TestFrozenClocksAreCaughtOnASlowNetworkToo(t *testing.T) {
	forBoth(t, func(r *rig) {
		// a stood still for 30 ms, so its channel 7 is read on a bad clock.
		clashSlowly(r, 1, -34_000, 4000)
		r.send("a", 350, measured(-34_000, -26_000))
		r.send("a", 360, measured(-34_000, -26_000))
		r.finish()
		r.expect("clash clear 0-50", "clash uncertain skew 50-386")
	})
}
