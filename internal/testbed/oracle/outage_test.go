package oracle_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// outageOnASlowPath has a clock freeze or step just before an outage, in it, or while its backlog is sent.
func outageOnASlowPath(seed uint64) (w oracle.Weather, wrongFrom int64) {
	const ms = int64(time.Millisecond)
	rng, manner := rand.New(rand.NewPCG(seed, 9)), oracle.Manner{Measured: true, Steps: true}
	w = oracle.Weather{Seed: seed, Manners: []oracle.Manner{manner, manner}, Cued: true, Talk: []float64{0, 0, 0.3}[rng.IntN(3)]}
	for who := range 1 + rng.IntN(2) {
		for _, way := range []oracle.MishapKind{oracle.PathUp, oracle.PathDown} {
			w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: way, Who: who, Size: 5*ms/4 + rng.Int64N(ms)})
		}
	}
	from, length := 1500*ms, 300*ms+rng.Int64N(1500*ms)
	w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: oracle.Outage, At: from, Size: length})
	if rng.IntN(3) > 0 {
		w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: oracle.NewReference, At: from})
	}
	// No bounds on these paths are wide enough to hide 12 ms.
	fault := oracle.Mishap{Kind: oracle.Freeze, At: from - 100*ms + rng.Int64N(2*length), Size: -12*ms - rng.Int64N(ms<<rng.IntN(11))}
	wrongFrom = oracle.Origin + fault.At - fault.Size
	if rng.IntN(3) == 0 {
		fault.Kind, fault.Size, wrongFrom = oracle.Step, fault.Size*(1-2*rng.Int64N(2)), oracle.Origin+fault.At
	}
	w.Mishaps = append(w.Mishaps, fault)
	return w, wrongFrom
}

func TestNothingIsClearOnceAClockHasFailedAroundAnOutage(t *testing.T) {
	t.Parallel()
	// No verdict waits for a later measurement, so the frames of that moment are clear by their own bounds.
	const settles = int64(50 * time.Millisecond)
	// In this one, only a later frame shows the freeze.
	seeds := []uint64{167}
	for i := uint64(0); i < *days && !testing.Short(); i++ {
		seeds = append(seeds, coretest.FirstSeed()+i)
	}
	for _, seed := range seeds {
		w, wrongFrom := outageOnASlowPath(seed)
		findings, published := watch{}.audited(t, w)
		if len(findings) > 0 {
			t.Fatalf("seed %d: %v\n%v", seed, findings[0], w)
		}
		for _, v := range published {
			if v.Status == verdict.Clear && v.To > wrongFrom+settles {
				t.Fatalf("seed %d: %s\n%v", seed, oracle.Describe(v.Verdict), w)
			}
		}
	}
}
