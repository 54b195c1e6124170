package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// offBy reports an exact offset, in milliseconds.
func offBy(by int64) func(*event.Event) {
	return func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: by*ms - 1000, Hi: by*ms + 1000} }
}

// a and b hold from 500 ms on good clocks. c's own offsets show it to be wrong for a while, in which it talks with a.
func TestAnEarlyMessageThatOneClockExplainsHidesNoViolationOfTheOther(t *testing.T) {
	for name, talk := range map[string]func(*rig){
		"a slow receiver is set right": func(r *rig) {
			r.send("c", 600-60, offBy(-60))
			r.send("c", 710-60, heard(r.send("a", 700)))
			r.send("c", 800, offBy(0))
			r.send("c", 1300)
		},
		"a receiver steps back at the message": func(r *rig) {
			r.send("c", 600)
			r.send("c", 710-60, offBy(-60), heard(r.send("a", 700)))
			r.send("c", 1300)
		},
		"a slow receiver ends": func(r *rig) {
			r.send("c", 310-60, offBy(-60))
			r.send("c", 410-60, ends, heard(r.send("a", 400)))
		},
		"a sender is fast for a while": func(r *rig) {
			r.send("c", 600)
			r.send("a", 710, heard(r.send("c", 700+60, offBy(60))))
			r.send("c", 800, offBy(0))
			r.send("c", 1300)
		},
	} {
		r := groupRig(t, "processes: [a, b, c], at_least: 2, for: 700ms")
		r.send("a", 0, ch(1), offBy(0))
		r.send("b", 0, ch(0), offBy(0))
		r.send("c", 0, ch(0), offBy(0))
		r.send("b", 500, ch(1))
		talk(r)
		r.beat(1300, "a", "b")
		if r.finish(); !strings.Contains(r.transcript(), " 500 a/1 b/2") {
			t.Errorf("%s:\n%s", name, r.transcript())
		}
	}
}

// a is 300 ms slow, and holds 200 ms after b did.
func TestASmallErrorOfOneClockExcusesNoLargeOneOfAnother(t *testing.T) {
	for _, wrongFrom := range []int64{1000, 2000} {
		r := groupRig(t, anyTwoOfThree)
		r.send("a", 100, ch(0))
		r.send("b", 400, ch(0), offBy(0))
		r.send("c", 400, ch(0), offBy(0))
		r.send("c", wrongFrom+8, offBy(8))
		r.send("a", 1600)
		r.send("a", 1701, heard(r.send("c", 2008)))
		for _, process := range []string{"a", "b"} {
			r.send(process, 3000, ch(1))
			r.send(process, 3100, ch(0))
		}
		r.beat(5000, "a", "b", "c")
		if r.finish(); len(r.certainties()) > 0 {
			t.Errorf("c is wrong from %d ms:\n%s", wrongFrom, r.transcript())
		}
	}
}
