package pairs_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// storm has two processes take random channels every few microseconds, for 2.4 s. From 1.1 s on they have more channels to choose from.
func storm(t *testing.T, source string, later uint64) (verdicts []verdict.Verdict, trials int) {
	const frame = 5 * ms
	r, random := coretest.NewRig(t, source, core.Config{}), rand.New(rand.NewPCG(1, 2))
	senders := []event.Event{{Stream: event.Stream{Process: "a", Incarnation: 1}, Time: t0}, {Stream: event.Stream{Process: "b", Incarnation: 1}, Time: t0}}
	for to := t0 + frame; to < t0+2400*ms; to += frame {
		channels := uint64(2)
		if to > t0+1100*ms {
			channels = later
		}
		for i := range senders {
			var e event.Encoder
			for ev := &senders[i]; ev.Time < to; {
				ev.Seq, ev.Time, ev.HasState = ev.Seq+1, ev.Time+1+random.Int64N(12_000), true
				ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: random.Uint64N(channels)}})
				e.Add(ev)
			}
			f := e.Cut(nil)
			f.Measured.N, f.Measured.Bounds[0] = 1, event.Bound{Ref: 1, Range: event.Range{Lo: -100, Hi: 100}}
			r.Save(f)
		}
	}
	return r.Finish(), r.Work().Trials
}

func TestAStormTriesFewViolationsAndHidesNone(t *testing.T) {
	if testing.Short() {
		t.Skip("it judges a million events")
	}
	t.Parallel()
	// The condition has no equality, so half or more of the hits are no violations.
	const source = "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, when: a.ch - b.ch == 0}\n"
	for _, later := range []uint64{2, 16} {
		plain, allTrials := storm(t, source+"fold: false\n", later)
		folded, trials := storm(t, source, later)
		if later == 2 && trials > allTrials/2 {
			t.Errorf("%d trials, and %d with no folds", trials, allTrials)
		}
		folded = slices.DeleteFunc(folded, func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
		if last := folded[len(folded)-1]; last.Folded != (later == 2) {
			t.Errorf("with %d channels, the last violation is %s", later, coretest.Spell(last))
		}
		for _, v := range plain {
			for len(folded) > 0 && max(folded[0].From+1, folded[0].To) <= v.From {
				folded = folded[1:]
			}
			if v.Status == verdict.Violated && (len(folded) == 0 || folded[0].From > v.From) {
				t.Fatalf("nothing stands for %s", describe(v))
			}
		}
	}
}
