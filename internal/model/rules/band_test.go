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
				return fmt.Sprintf(`{"f":%d%s,"site":%d}`, origins[i%3]+random.Int64N(60)-30, fraction, site)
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
		if parted < 2100 {
			t.Errorf("%s parts only %d of 3000 pairs", rule.When, parted)
		}
	}
}
