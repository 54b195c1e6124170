package rules

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestBandsBesideAnEqualityPartOnlyStatesThatCannotMatch(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for limit, origins := range map[string][]int64{"3": {0, -1 << 40, 1_790_000_000_000_000_000}, "2.5": {0, -1 << 30, 1_790_000_000_000}} {
		rule := (&Rule{Over: Pairs, When: "math.abs(a.f - b.f) <= " + limit + " && a.site == b.site"}).Compiled()
		m, parted := rule.NewMatcher(), 0
		for i := range 3000 {
			draw := func(site int) string {
				fraction := ""
				if (limit == "2.5") == (random.IntN(20) > 0) {
					fraction = []string{".0", ".5"}[random.IntN(2)]
				}
				if random.IntN(50) == 0 {
					return fmt.Sprintf(`{"site":%d}`, site)
				}
				return fmt.Sprintf(`{"f":%d%s,"site":%d}`, origins[i%3]+int64(i)+random.Int64N(60)-30, fraction, site)
			}
			a, b := state(t, draw(i*11)), state(t, draw(i*11))
			if Meet(m.Class(a), m.Class(b), m.Reach()) {
				continue
			}
			parted++
			if holds, err := rule.compiled.eval(a, b, &budget{maxCost}); holds || err != nil {
				t.Fatalf("%s parts %v and %v, of which CEL says %t, %v", rule.When, a, b, holds, err)
			}
		}
		if parted < 2000 {
			t.Errorf("%s parts only %d of 3000 pairs", rule.When, parted)
		}
	}
}

func TestBothIndexesHoldWhateverTheFieldsType(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"3", "3.0"} {
		m := (&Rule{Over: Pairs, When: "math.abs(a.f - b.f) <= " + limit + " && a.site == b.site"}).Compiled().NewMatcher()
		meet := func(a, b string, site int) bool {
			return Meet(m.Class(state(t, `{`+a+`"site":0}`)), m.Class(state(t, fmt.Sprintf(`{%s"site":%d}`, b, site))), m.Reach())
		}
		if meet(`"f":1.5,`, `"f":90.5,`, 0) || meet(`"f":1,`, `"f":90,`, 0) {
			t.Errorf("under a bound of %s, numbers that are far apart are compared", limit)
		}
		fields := []string{`"f":1,`, `"f":1.5,`, `"f":"x",`, `"f":1e300,`, ``}
		for _, a := range fields {
			for _, b := range fields {
				met := 0
				for site := range 1000 {
					if meet(a, b, site) {
						met++
					}
				}
				if !meet(a, b, 0) || met > 70 || a == b && met > 1 {
					t.Errorf("under a bound of %s, {%s} meets {%s} at %d sites", limit, a, b, met)
				}
			}
		}
	}
}
