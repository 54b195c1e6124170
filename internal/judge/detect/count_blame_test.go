package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// a and b hold from 500 ms on good clocks. c's own offsets show it to be wrong for a while, in which it talks with a.
func TestAnEarlyMessageThatOneClockExplainsHidesNoViolationOfTheOther(t *testing.T) {
	off := func(by int64) func(*event.Event) {
		return func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: by*ms - 1000, Hi: by*ms + 1000} }
	}
	for name, talk := range map[string]func(*rig){
		"a slow receiver is set right": func(r *rig) {
			r.send("c", 600-60, off(-60))
			r.send("c", 710-60, heard(r.send("a", 700)))
			r.send("c", 800, off(0))
			r.send("c", 1300)
		},
		"a receiver steps back at the message": func(r *rig) {
			r.send("c", 600)
			r.send("c", 710-60, off(-60), heard(r.send("a", 700)))
			r.send("c", 1300)
		},
		"a slow receiver ends": func(r *rig) {
			r.send("c", 310-60, off(-60))
			r.send("c", 410-60, ends, heard(r.send("a", 400)))
		},
		"a sender is fast for a while": func(r *rig) {
			r.send("c", 600)
			r.send("a", 710, heard(r.send("c", 700+60, off(60))))
			r.send("c", 800, off(0))
			r.send("c", 1300)
		},
	} {
		r := groupRig(t, "processes: [a, b, c], at_least: 2, for: 700ms")
		r.send("a", 0, ch(1), off(0))
		r.send("b", 0, ch(0), off(0))
		r.send("c", 0, ch(0), off(0))
		r.send("b", 500, ch(1))
		talk(r)
		r.beat(1300, "a", "b")
		if r.finish(); !strings.Contains(r.transcript(), " 500 a/1 b/2") {
			t.Errorf("%s:\n%s", name, r.transcript())
		}
	}
}
