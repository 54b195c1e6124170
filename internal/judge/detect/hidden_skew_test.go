package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a and b are 8 ms apart, and the nodes drift while a's path hides that. Late members
// then lie to either side of both, so that neither is the furthest.
func TestAGroupThatBeginsLaterFindsSkewBetweenItsInnerClocks(t *testing.T) {
	t.Parallel()
	for seed := range fewerIfShort(24) {
		rng := rand.New(rand.NewPCG(seed, 21))
		side, base, others, expired := 1-2*rng.Int64N(2), 8000*rng.Int64N(2), []int{2, 6, 50}[seed%3], rng.IntN(2) == 0
		r, path, names := newRig(t, strings.Replace(clash, "[a, b]", "[x, y]", 1)), jittering(0), "a, b"
		for i := range others {
			names += fmt.Sprint(", c", i)
		}
		for at := int64(0); at <= 14_000; at += 100 {
			draft := func(name string, fast, out, back int64) *event.Event {
				seems := side * (fast + at/2)
				return r.draft(name, at+side*fast/1000, ch(2), measured(seems-out, seems+back))
			}
			_, out, back := path(at)
			events := []*event.Event{draft("a", base, out, back), draft("b", base-8000, 100, 100)}
			for i := 0; i < others && at >= 11_000; i++ {
				events = append(events, draft(fmt.Sprint("c", i), base-[]int64{10_000, 7000}[i%2], 100, 100))
			}
			if r.saveAll(events); at == 12_000 {
				if expired {
					r.expire()
				}
				r.apply("epsilon: 5ms\nrules:\n  - {name: all, over: all, processes: ["+names+"], when: p.ch == 7}\n", 12_250)
			}
		}
		r.finish()
		if len(r.verdicts) == 0 || slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear }) {
			t.Errorf("seed %d: skew that was measured is clear:\n%s", seed, r.transcript())
		}
	}
}
