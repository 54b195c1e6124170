package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAMessageIsExplainedWhenBothClocksAreSetRight(t *testing.T) {
	t.Parallel()
	fine := func(fast int64) func(*event.Event) { return around(fast, 100) }
	slews := func(at int64) int64 { return -min(max((5000-at)/25, 0), 40) }
	for name, c := range map[string]struct{ a, b func(int64) int64 }{
		"two steps":         {until(3500, 60, 0), until(4000, -400, 0)},
		"a step and a slew": {until(3500, 400, 0), slews},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clash)
			tellOnce(r, teller{c.a, never, nil}, teller{c.b, never, fine}, false, false)
			r.expectAt(5700, verdict.Clear)
		})
	}
}

// The nodes are 10 ms fast, and each path takes 4 ms.
func TestAClockThatBeganWrongStaysInDoubtIfWrongNodesAndCoarseBoundsCannotShowItRight(t *testing.T) {
	t.Parallel()
	coarse := func(fast int64) func(*event.Event) { return around(fast-10, 4000) }
	a := teller{sum(until(2000, 20, 0), between(2000, 3000, -400)), always(13), coarse}
	b := teller{never, always(13), coarse}
	r := newRig(t, clash)
	for at := int64(0); at <= 6000; at += 100 {
		r.saveAll([]*event.Event{a.draft(r, "a", at, ch(1)), b.draft(r, "b", at, ch(2))})
	}
	r.finish()
	r.expectAt(5700, verdict.Uncertain)
}
