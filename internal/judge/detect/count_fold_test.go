package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestACountsFoldsHideNothing(t *testing.T) {
	skipIfShort(t)
	grid := topology.Hexagonal(49)
	slow := func(int) float64 { return 40 }
	for name, c := range map[string]struct {
		form   string
		length int64
		field
	}{
		"wide bounds":  {"at_least: 15, when: p.ch == 0", 130 * ms, field{channels: 6, talk: 0.3, rough: true, estimated: true}},
		"rare proofs":  {"at_least: 12, when: p.ch < 2", 400 * ms, field{channels: 6, talk: 1, rough: true, estimated: true, rate: func(int) float64 { return 500 }}},
		"tight bounds": {"sum: 2 - p.ch, above: 24, when: p.ch < 2", 130 * ms, field{channels: 6, talk: 0.3, estimated: true}},
		"no bounds":    {"at_least: 25, when: p.ch < 3", 1000 * ms, field{channels: 6, talk: 0.3, unbounded: true, rate: slow}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.graph, c.flush = grid, 10*ms
			batches, _ := c.frames(c.length)
			source := countOver(grid, c.form)
			folding, plain := newRig(t, source), newRig(t, source+"fold: false\n")
			folding.play(batches[:50])
			folding.restore()
			folding.play(batches[50:])
			folding.finish()
			plain.play(batches)
			plain.finish()
			if !slices.ContainsFunc(folding.verdicts, func(v *verdict.Verdict) bool { return v.Folded }) || len(folding.verdicts) >= len(plain.verdicts) {
				t.Fatalf("%d verdicts folded into %d", len(plain.verdicts), len(folding.verdicts))
			}
			for _, v := range plain.verdicts {
				if v.Folded || v.Status == verdict.Violated && !slices.ContainsFunc(folding.verdicts, func(by *verdict.Verdict) bool { return standsFor(by, v) }) {
					t.Fatalf("nothing stands for the witness at %d, of which proven is %t and the overlap %d", v.From-t0, v.Proven, v.Overlap)
				}
			}
		})
	}
}

// standsFor reports whether a verdict covers the start of a witness, and is as sure as that.
func standsFor(by, v *verdict.Verdict) bool {
	if by.Status != verdict.Violated || v.Proven && !by.Proven {
		return false
	}
	if by.Folded {
		return by.From <= lastsTo(v) && v.From < by.To && (by.Likelihood() != verdict.Unlikely || v.Likelihood() == verdict.Unlikely)
	}
	return by.From <= lastsTo(v) && v.From <= lastsTo(by)
}

// lastsTo returns about when a witness ends.
func lastsTo(v *verdict.Verdict) int64 {
	if v.Estimated {
		return v.From + max(v.Overlap, 0) + ms/20
	}
	end := v.From + 1000*ms
	for _, cited := range v.Intervals {
		if !cited.Open {
			end = min(end, cited.End)
		}
	}
	return max(end, v.From)
}

func TestAFewWitnessesOfALargeCountDoNotFold(t *testing.T) {
	t.Parallel()
	// Every change makes a witness, but no more than 49 subsets do.
	f := field{graph: topology.Hexagonal(49), channels: 6, flush: 10 * ms, rate: func(int) float64 { return 20 }}
	batches, _ := f.frames(300 * ms)
	r := newRig(t, countOver(f.graph, "at_least: 48, when: p.ch >= 0"))
	r.play(batches)
	r.finish()
	if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Folded }) || len(r.verdicts) < 200 {
		t.Errorf("some of %d verdicts are folded", len(r.verdicts))
	}
}
