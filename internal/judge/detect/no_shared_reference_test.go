package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// a is 15 ms slow, on a 30 ms path to a node that gives bounds only on its own clock.
func TestEpsilonProvesNothingAgainstBoundsOnDifferentReferences(t *testing.T) {
	a, b := func(ev *event.Event) { around(-15, 15_000)(ev); ev.Measured.Bounds[0].Ref = 8 }, around(0, 50)
	for _, c := range []struct {
		leaves int64
		want   []string
	}{
		{97, []string{"clash clear 0-85", "clash possible 85 a/2 b/1", "clash clear 97-285"}},
		{150, []string{"clash clear 0-85", "clash proven 85 a/2 b/1", "clash clear 150-285"}},
	} {
		forBoth(t, func(r *rig) {
			r.send("a", -15, ch(1), a)
			r.send("b", 0, ch(7), b)
			r.send("a", 100-15, ch(7), a)
			r.send("b", c.leaves, ch(2), b)
			r.send("a", 300-15, a)
			r.send("b", 300, b)
			r.finish()
			r.expect(c.want...)
		})
	}
}
