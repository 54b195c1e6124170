package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a was slewed right long before its steps, which come to nothing. Its path has slowed, so no later frame takes a proof away.
func TestStepsDoNotReviveALeadThatWasGivenUp(t *testing.T) {
	t.Parallel()
	slewed, steps := sum(always(300_000), ramp(0, 1000, -300_000)), sum(from(5500, -30_000), from(5600, 15_000), from(5700, 15_000))
	a := voice{fast: sum(slewed, steps), out: sum(always(100), from(5000, 15_000))}
	for name, c := range map[string]struct {
		fast int64
		want verdict.Status
	}{"b is right": {0, verdict.Clear}, "b becomes fast": {400_000, verdict.Uncertain}} {
		t.Run(name, func(t *testing.T) {
			r, b := newRig(t, clash), voice{fast: from(5200, c.fast)}
			for at := int64(0); at <= 6500; at += 100 {
				r.saveAll([]*event.Event{
					r.draft("a", at, ch(1), a.event(at, at, 0), stepped((steps(at)-steps(at-100))/1000)),
					r.draft("b", at, ch(2), b.event(at, at, 0)),
				})
			}
			r.finish()
			r.expectAt(6200, c.want)
		})
	}
}
