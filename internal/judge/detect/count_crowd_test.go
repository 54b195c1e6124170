package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The oracle cannot try every part of a crowd. With no messages and one interval for each member, counting is enough.
func TestACountOfACrowdAgreesWithCountingByEpsilon(t *testing.T) {
	t.Parallel()
	const members, least, epsilon = 100, 70, 5
	certainties := map[bool]int{}
	for seed := range uint64(6) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, countOn2(least, "['w*']")+"fold: false\n")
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

// A crowd's messages are followed for many intervals at once. A rule over all pairs walks from each.
func TestACountOfTwoAmongACrowdThatTalksFindsWhatPairsDo(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(81), channels: 64, talk: 1, rough: true, flush: 10 * ms}
	batches, _ := f.frames(150 * ms)
	r := newRig(t, countOver(f.graph, "at_least: 2, when: p.ch == 0")+
		"  - {name: each, over: pairs, processes: ['tower-*'], when: a.ch == 0 && b.ch == 0}\nfold: false\n")
	r.play(batches[:70])
	r.restore()
	r.play(batches[70:])
	r.finish()
	pairs, witnesses := map[[2]event.Stamp]bool{}, 0
	cited := func(v *verdict.Verdict, i int) event.Stamp {
		return event.Stamp{Stream: v.Intervals[i].Stream, Seq: v.Intervals[i].Seq}
	}
	for _, v := range r.verdicts {
		hides := func(c *verdict.Verdict) bool {
			return c.Rule == "many" && c.Status == verdict.Clear && c.From <= v.From && v.From < c.To
		}
		if v.Rule != "each" || v.Status != verdict.Violated {
			continue
		}
		pairs[[2]event.Stamp{cited(v, 0), cited(v, 1)}], pairs[[2]event.Stamp{cited(v, 1), cited(v, 0)}] = true, true
		if slices.ContainsFunc(r.verdicts, hides) {
			t.Fatalf("a violation lies in clear time: %+v", v)
		}
	}
	for _, v := range r.verdicts {
		if v.Rule != "many" || v.Status != verdict.Violated {
			continue
		}
		if witnesses++; !pairs[[2]event.Stamp{cited(v, 0), cited(v, 1)}] {
			t.Fatalf("a witness is no violation: %+v", v)
		}
	}
	if witnesses < 100 {
		t.Errorf("there are only %d witnesses", witnesses)
	}
}
