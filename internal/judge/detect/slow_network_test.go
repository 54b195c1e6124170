package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// slowRounds is how many coarse measurements in a row prove a network slow.
const slowRounds = 8

// slowly has a's clock measured on a network of 4 ms each way, up to 50 ms.
func slowly(r *rig, rounds int) {
	r.send("b", 0, ch(7), measured(-50, 50))
	r.send("b", 400, measured(-50, 50))
	// A first frame that was held up says little about the network.
	r.send("a", 0, ch(1), measured(-60_000, 4000))
	for range rounds - 1 {
		r.send("a", 50, measured(-4000, 4000))
	}
}

// clashUnconfirmed has a join b on channel 7 for 200 ms, before it hears from a node again.
func clashUnconfirmed(r *rig, lo, hi int64) {
	saved := r.streams["a"].Seq
	acked := func(ev *event.Event) { ev.Measured.Acked = saved }
	r.send("a", 100, ch(7), measured(lo, hi), acked)
	r.send("a", 300, ch(1), measured(lo, hi), acked)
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
		rounds int
		lo, hi int64
		want   int
	}{
		"as wide as before":            {slowRounds, -4000, 4000, 1},
		"wider by no more than a jump": {slowRounds, -4500, 9000, 1},
		"not yet known to be slow":     {slowRounds - 1, -4000, 4000, 0},
		"it may have frozen":           {slowRounds, -4501, 4000, 0},
		"it may have jumped forward":   {slowRounds, -4000, 9001, 0},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				slowly(r, c.rounds)
				if clashUnconfirmed(r, c.lo, c.hi); violations(r) != c.want {
					r.Fatalf("before a fresh measurement, the verdicts are:\n%s", r.transcript())
				}
			})
		})
	}
}

func TestANetworkThatIsSometimesQuickStaysProvedSlow(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for fine, want := range map[int]int{1: 1, 511: 1, 512: 0} {
		forBoth(t, func(r *rig) {
			slowly(r, slowRounds)
			for range fine {
				r.send("a", 50, measured(-1200, 1200))
			}
			if clashUnconfirmed(r, -1200, 4000); violations(r) != want {
				r.Fatalf("after %d fine measurements, the verdicts are:\n%s", fine, r.transcript())
			}
		})
	}
}

func TestAFrameThatWasHeldUpIsReleasedByAUsualOne(t *testing.T) {
	forBoth(t, func(r *rig) {
		slowly(r, slowRounds)
		saved := r.streams["a"].Seq
		clashUnconfirmed(r, -12_000, 4000)
		r.send("a", 350, measured(-4000, 4000), func(ev *event.Event) { ev.Measured.Acked = saved })
		if violations(r) != 1 {
			r.Fatalf("before any acknowledgement, the verdicts are:\n%s", r.transcript())
		}
	})
}

func TestFrozenClocksAreCaughtOnASlowNetworkToo(t *testing.T) {
	// The shorter freeze shows as skew, but not as a jump.
	for freeze, want := range map[int64]string{30_000: "clash uncertain skew 50-386", 12_000: "clash uncertain skew 50-368"} {
		forBoth(t, func(r *rig) {
			slowly(r, slowRounds)
			clashUnconfirmed(r, -freeze-4000, 4000)
			r.send("a", 350, measured(-freeze-4000, -freeze+4000))
			r.send("a", 360, measured(-freeze-4000, -freeze+4000))
			r.finish()
			r.expect("clash clear 0-50", want)
		})
	}
}

func TestAFrozenClockThatIsSetRightBeforeItIsMeasuredIsCaught(t *testing.T) {
	forBoth(t, func(r *rig) {
		good := measured(-50, 50)
		r.send("b", 0, ch(7), good)
		r.send("b", 400, good)
		r.send("a", 0, ch(1), good)
		r.send("a", 50, good)
		clashUnconfirmed(r, -30_050, 50)
		r.send("a", 340, good, stepped(30))
		r.send("a", 400, good)
		r.finish()
		r.expect("clash clear 0-50", "clash uncertain skew 50-340", "clash clear 340-400")
	})
}

func TestAStepThatIsUndoneOnASlowNetworkLeavesNoCorrectionBehind(t *testing.T) {
	forBoth(t, func(r *rig) {
		slowly(r, slowRounds)
		r.send("a", 80, measured(-24_000, -16_000), stepped(-20))
		r.send("a", 150, measured(-40_000, 4000), stepped(20))
		r.send("a", 200, ch(7), measured(-40_000, 4000))
		r.send("a", 300, ch(1), measured(-40_000, 4000))
		r.send("a", 400, measured(-40_000, 4000))
		r.send("a", 400, measured(-4000, 4000))
		r.finish()
		r.expect("clash clear 0-50", "clash uncertain skew 50-150", "clash clear 150-200", "clash proven 200 a/11 b/1", "clash clear 300-400")
	})
}

func TestABadClockStaysBadWhileItsFramesAreHeldUp(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("b", 0, ch(7), measured(-50, 50))
		r.send("b", 400, measured(-50, 50))
		r.send("a", 20, ch(1), measured(19_950, 20_050))
		clashUnconfirmed(r, -30_000, 20_050)
		r.send("a", 420, measured(19_950, 20_050))
		r.finish()
		r.expect("clash uncertain skew 0-400")
	})
}

func TestARestartOnAClockThatWasPutRightLeavesNoCorrectionBehind(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("b", 0, ch(7), measured(-50, 50))
		r.send("b", 400, measured(-50, 50))
		r.send("a", -1000, ch(1), measured(-1_000_050, -999_950))
		r.send("a", 50, restarted, ch(1), measured(-30_000, 50))
		clashUnconfirmed(r, -30_000, 50)
		r.send("a", 400, measured(-50, 50))
		r.finish()
		r.expect("clash uncertain skew 0-50", "clash clear 50-100", "clash proven 100 a/2 b/1", "clash clear 300-400")
	})
}

// clashLopsidedly has b 2 ms fast, and a measured as given.
func clashLopsidedly(r *rig, bounds func(*event.Event)) {
	r.send("b", 2, ch(7), measured(1950, 2050))
	r.send("a", 0, ch(1), bounds)
	r.send("a", 100, ch(7), bounds)
	r.send("a", 200, ch(1), bounds)
	r.send("b", 302, measured(1940, 2060))
	r.send("a", 300, bounds)
	r.finish()
}

func TestTheMiddleOfARangeNoWiderThanEpsilonIsTheMeasurement(t *testing.T) {
	forBoth(t, func(r *rig) {
		clashLopsidedly(r, measured(-5400, -1400))
		r.expect("clash uncertain skew 1-300")
	})
}

func TestABoundThatOpensNoWindowCutsNoIntervalOfAGroup(t *testing.T) {
	r := newRig(t, everyone)
	clashLopsidedly(r, func(ev *event.Event) {
		// A group is judged by the first bounds, and a pair by the narrowest that it shares.
		measured(-5400, -1400)(ev)
		ev.Measured.N, ev.Measured.Bounds[1] = 2, ev.Measured.Bounds[0]
		ev.Measured.Bounds[0].Ref, ev.Measured.Bounds[0].Lo = 8, -9*ms
	})
	r.expect("clash clear 1-101", "clash proven 101 a/2 b/1", "clash clear 201-300")
}

// Only the clocks of processes need agree. Here all are 50 ms ahead of the cluster's time.
func TestAClockThatIsSetRightIsTrustedAgainThoughTheClustersTimeIsOff(t *testing.T) {
	forBoth(t, func(r *rig) {
		usual, stale := measured(47_000, 53_000), measured(-953_000, -947_000)
		for range slowRounds {
			r.send("a", 0, ch(1), usual)
			r.send("b", 0, ch(2), usual)
		}
		r.send("a", 100, usual)
		r.send("b", 100, usual)
		r.send("a", 110, stale)
		r.send("a", 1200, usual, stepped(1000))
		for at := int64(1300); at <= 2000; at += 100 {
			r.send("a", at, usual)
			r.send("b", at, usual)
		}
		r.finish()
		r.expect("clash clear -47-53", "clash uncertain skew 53-1147", "clash clear 1147-1947")
	})
}
