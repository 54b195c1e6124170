package detect_test

import (
	"fmt"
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
		{150, []string{"clash clear 0-85", "clash possible 85 a/2 b/1", "clash clear 150-285"}},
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

// a is 50 ms slow and says so. b is within epsilon of right, but seems as slow, since the nodes are 50 ms fast.
func TestAnOffsetThatOnlyTheNodesTimeReconcilesProvesNothing(t *testing.T) {
	a, b := offset(-50_100, -49_900), around(-50, 100)
	for _, leaves := range []int64{120, 153, 180} {
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1), a)
			r.send("b", 0, ch(7), b)
			r.send("a", 150-50, ch(7), a)
			r.send("b", leaves, ch(2), b)
			r.send("a", 300, a)
			r.send("b", 300, b)
			r.finish()
			r.expect("clash clear 50-150", "clash possible 150 a/2 b/1", fmt.Sprintf("clash clear %d-350", leaves+50))
		})
	}
}
