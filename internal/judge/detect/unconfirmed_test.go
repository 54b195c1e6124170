package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// returnAfter has a send two frames with the given bounds, fall silent, and return on a good clock.
func (r *rig) returnAfter(last func(*event.Event), sealed bool) {
	good := measured(-50, 50)
	r.send("b", 0, ch(7), good)
	r.send("a", 0, ch(1), good)
	r.send("a", 100, good)
	r.send("a", 110, ch(2), last)
	r.send("a", 140, ch(7), last, func(ev *event.Event) { ev.Measured.Acked = 2 })
	r.send("b", 5000, good)
	r.pass(time.Second)
	if sealed {
		r.GiveUp("a", 0)
	}
	r.send("b", 9000, good)
	r.pass(time.Second)
	r.send("a", 10_000, ch(1), restarted, good)
	r.send("a", 11_000, good)
	r.send("b", 11_000, good)
	r.finish()
}

func TestTheSilenceAfterFramesThatWereHeldUpIsAGap(t *testing.T) {
	for _, sealed := range []bool{true, false} {
		forBoth(t, func(r *rig) {
			r.returnAfter(measured(-2_000_000, 50), sealed)
			r.expect("clash clear 0-100", "clash uncertain skew 100-140", "clash uncertain gap 140-10000", "clash clear 10000-11000")
		})
	}
}

func TestThePairOfAClockThatWasShownToBeSlowIsSkewedIntoItsSilence(t *testing.T) {
	r := newRig(t, clash)
	r.returnAfter(measured(-2_000_000, -50_000), true)
	r.expect("clash clear 0-100", "clash uncertain skew 100-1190", "clash uncertain gap 1190-10000", "clash clear 10000-11000")
}
