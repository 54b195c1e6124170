package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAStepThatUndoesADriftEndsDoubtOnAPathThatHasTurnedRound(t *testing.T) {
	drifts := func(at int64) int64 {
		if at < 2000 || at >= 4000 {
			return 0
		}
		return (2000 - at) * 6
	}
	out := func(at int64) int64 {
		switch {
		case at < 1000:
			return 2000
		case at < 1500:
			return 30_000
		}
		return 30_500
	}
	b := voice{fast: drifts, steps: true, out: out, back: until(1000, 30_000, 100)}
	duet{a: voice{back: always(100)}, b: b, handover: 5000, overlap: 100, want: "proven"}.play(t)
}

// From 1 s on, both are measured by a node whose clock stands still, and b is 20 ms slow throughout.
func TestAReferenceThatStandsStillEndsNoDoubt(t *testing.T) {
	skipIfShort(t)
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 1600; at += 10 {
			for i, name := range []string{"a", "b"} {
				fast, still := -20*int64(i), max(at-1000, 0)
				r.send(name, at+fast, ch(int64(i)), func(ev *event.Event) {
					measured((fast-still)*1000-100, (fast+still)*1000+100)(ev)
					ev.Measured.Wall, ev.Measured.Arrived = still*ms, t0+at*ms+100*us
				})
			}
		}
		r.finish()
		for _, v := range r.verdicts {
			if v.Status == verdict.Clear {
				r.Fatalf("the doubt has ended:\n%s", r.transcript())
			}
		}
	})
}

func TestAClockThatSlewsBackJustBeforeItClosesHasNotFrozen(t *testing.T) {
	// Its narrowest measurement is taken while it is 9 ms fast, and its last when it is right again.
	trip := sum(always(8100), between(1500, 1950, -100))
	slews := voice{fast: sum(ramp(1000, 1450, 9000), ramp(1900, 2000, -9000)), out: trip, back: trip}
	forBoth(t, func(r *rig) {
		duet{a: slews, b: voice{back: always(100)}, handover: 2000, overlap: -100, closes: true}.perform(r)
		for _, v := range r.verdicts {
			if v.Reason == verdict.Skew {
				r.Fatalf("it is in doubt:\n%s", r.transcript())
			}
		}
	})
}
