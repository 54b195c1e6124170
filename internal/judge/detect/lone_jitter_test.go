package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// offTime makes a measurement what a lone node gives a frame that may hide its pause, and came sooner by some milliseconds.
func offTime(sooner int64) func(*event.Event) {
	return func(ev *event.Event) {
		m := &ev.Measured
		own := m.Bounds[0]
		m.N, m.Bounds[0].Ref, m.Estimate, m.Estimated = 2, event.CarriedRef, own.Mid(), true
		m.Bounds[1] = event.Bound{Ref: own.Ref, Range: event.Range{Lo: own.Lo - sooner*ms, Hi: own.Hi + (sooner+200)*ms}}
	}
}

// The clocks are 110 ms apart. The ends of their ranges allow 70.
func TestALoneNodeShowsSkewByTheMiddlesOfFramesThatAreOffTime(t *testing.T) {
	t.Parallel()
	for _, form := range dueForms {
		t.Run(form, func(t *testing.T) {
			r := newRig(t, "epsilon: 100ms\nrules: [{name: r, processes: [a, b], "+form+"}]")
			for at := int64(0); at <= 4000; at += 200 {
				r.send("a", at+55, ch(0), around(55, 20_000), offTime(0))
				r.send("b", at-55, ch(0), around(-55, 20_000), offTime(0))
			}
			r.finish()
			r.expectNotClearAt(2000)
		})
	}
}

func TestALoneNodeEstimatesANearMissOfFramesThatAreOffTime(t *testing.T) {
	t.Parallel()
	for _, sooner := range []int64{0, 2} {
		r := newRig(t, clash)
		r.send("a", 0, ch(1), around(0, 500))
		r.send("b", 0, ch(2), around(0, 500))
		r.send("a", 1000, ch(3), around(0, 500), offTime(sooner))
		r.restore()
		r.send("b", 1003, ch(1), around(0, 500), offTime(0))
		r.send("a", 2000, around(0, 500))
		r.send("b", 2000, ch(2), around(0, 500))
		r.finish()
		if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return !v.Proven && v.Estimated && v.Overlap == -3*ms }) {
			t.Errorf("with a frame %d ms sooner:\n%s", sooner, r.transcript())
		}
	}
}
