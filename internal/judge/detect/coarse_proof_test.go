package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// By the readings, b's state begins at 100 and a's ends soon after. Only one of the two has bounds.
func TestBoundsOnOneSideProveNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		a, b    func(*event.Event)
		overlap int64
	}{
		"a is fast":             {around(12, 27_000), asItIs, 10},
		"b is slow":             {asItIs, around(-12, 27_000), 10},
		"a's path hides it":     {around(0, 15_000), asItIs, 10},
		"it outlasts a's range": {around(12, 27_000), asItIs, 45},
		"it outlasts b's range": {asItIs, around(-12, 27_000), 45},
		"a is within epsilon":   {around(0, 4000), asItIs, 6},
		"b is within epsilon":   {asItIs, around(0, 4000), 6},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 0, ch(7), c.a)
				r.send("b", 0, ch(2), c.b)
				r.send("b", 100, ch(7), c.b)
				r.send("a", 100+c.overlap, ch(1), c.a)
				r.send("a", 500, c.a)
				r.send("b", 500, c.b)
				if r.finish(); !strings.Contains(r.transcript(), "possible") {
					r.Errorf("the violation should be possible:\n%s", r.transcript())
				}
			})
		})
	}
}
