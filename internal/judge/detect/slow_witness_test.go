package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// showOutOnce is showOut with several messages, of which only one in the middle is in a frame of c's that is not held up.
func (r *rig) showOutOnce(out int64) {
	narrow, heldUp := measured(-100, 100), measured(-100_000, 100)
	r.showOut(out, heldUp)
	for i, gauge := range []func(*event.Event){narrow, heldUp, heldUp} {
		if at := 1200 + 200*int64(i); out < 0 {
			r.send("a", at+1+out, heard(r.send("c", at, gauge)))
		} else {
			r.send("c", at+1, gauge, heard(r.send("a", at+out)))
		}
	}
	r.send("c", 1800, narrow)
	r.beat(2200, "a", "b")
}

// The measured c shows that a's clock is out, and leaves.
func TestASlowFrameOfItsWitnessAcquitsNoClock(t *testing.T) {
	t.Parallel()
	narrow := measured(-100, 100)
	for _, form := range []string{"", ", at_least: 2"} {
		source := "epsilon: 5ms\nrules: [{name: r, over: all, processes: [%s]" + form + ", when: p.ch > 0}]"
		for how, leave := range map[string]func(*rig){
			"it closes": func(r *rig) { r.send("c", 2500, ends, narrow) },
			"it closes after another joins": func(r *rig) {
				r.send("d", 2300, ch(0))
				r.send("d", 2400, ends)
				r.send("c", 2500, ends, narrow)
			},
			"the rules drop it": func(r *rig) {
				r.apply(fmt.Sprintf(source, "a, b"), 2500)
				r.send("c", 3000, narrow)
			},
		} {
			for out, way := range map[int64][2]string{-300: {"b", "a"}, 300: {"a", "b"}} {
				for _, timely := range []bool{false, true} {
					r := newRig(t, fmt.Sprintf(source, "'?'"))
					r.showOutOnce(out)
					leave(r)
					if r.idle(3000); timely {
						r.send(way[1], 11_001, heard(r.send(way[0], 11_000)))
					}
					if r.alarmsAtEqualReadings(13_000) != timely {
						t.Errorf("%q, %d ms out, %s, a timely message: %t\n%s", form, out, how, timely, r.transcript())
					}
				}
			}
		}
	}
}
