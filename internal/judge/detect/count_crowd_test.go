package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The oracle cannot try every part of a crowd. With no messages and one interval for each member, counting is enough.
func TestACountOfACrowdAgreesWithCountingByEpsilon(t *testing.T) {
	t.Parallel()
	const members, least, epsilon = 100, 70, 5
	certainties := map[bool]int{}
	for seed := range uint64(6) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, countOn2(least, "['w*']"))
		held := map[string]event.Range{}
		for i := range members {
			name := fmt.Sprint("w", i)
			from := 100 + rng.Int64N(100)
			held[name] = event.Range{Lo: from, Hi: from + 60 + 3*int64(seed) + rng.Int64N(10)}
			for _, ev := range []*event.Event{r.draft(name, 0, ch(1)), r.draft(name, from, ch(2)), r.draft(name, held[name].Hi, ch(1)), r.draft(name, 400)} {
				r.offer(frameOf(ev))
			}
		}
		r.finish()
		var proofs []event.Range
		for _, v := range r.verdicts {
			overlap := overlapOfCited(held, v)
			if v.Status != verdict.Violated {
				continue
			}
			if certainties[v.Proven]++; v.Proven {
				proofs = append(proofs, overlap)
			}
			if lasts := overlap.Hi - overlap.Lo; len(v.Intervals) != least || lasts < -epsilon || v.Proven != (lasts > epsilon) {
				t.Fatalf("seed %d: %d intervals overlap in %v, and proven is %t", seed, len(v.Intervals), overlap, v.Proven)
			}
		}
		for _, opener := range held {
			reaching := func(beyond int64) int { return countReaching(held, opener.Lo, beyond) }
			isClear := slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
				return v.Status == verdict.Clear && v.From <= t0+opener.Lo*ms && t0+opener.Lo*ms < v.To
			})
			isProven := slices.ContainsFunc(proofs, func(p event.Range) bool { return p.Lo <= opener.Lo && opener.Lo < p.Hi })
			if isClear != (reaching(-epsilon) < least) || !isProven && reaching(epsilon+1) >= least {
				t.Fatalf("seed %d: at %d clear is %t and proven %t, with %d to %d members", seed, opener.Lo, isClear, isProven, reaching(epsilon+1), reaching(-epsilon))
			}
		}
	}
	if len(certainties) != 2 {
		t.Errorf("the violations by certainty are %v", certainties)
	}
}

// countReaching counts the intervals that have begun by a time, and end at least so far beyond it.
func countReaching(held map[string]event.Range, at, beyond int64) (n int) {
	for _, r := range held {
		if r.Lo <= at && r.Hi-at >= beyond {
			n++
		}
	}
	return n
}

func overlapOfCited(held map[string]event.Range, v *verdict.Verdict) event.Range {
	overlap := event.Range{Hi: event.MaxTime}
	for _, cited := range v.Intervals {
		overlap = event.Range{Lo: max(overlap.Lo, held[cited.Process].Lo), Hi: min(overlap.Hi, held[cited.Process].Hi)}
	}
	return overlap
}
