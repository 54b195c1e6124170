package detect_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// showOut has a message between a and c show that a's clock is out.
func (r *rig) showOut(out int64, gauge func(*event.Event)) {
	r.send("a", 400+out, ch(0))
	r.send("b", 400, ch(0))
	r.send("c", 400, ch(0), gauge)
	if out < 0 {
		r.send("a", 1001+out, heard(r.send("c", 1000, gauge)))
	} else {
		r.send("c", 1001, gauge, heard(r.send("a", 1000+out)))
	}
}

// leaveAfterShowing is showOut, after which c leaves.
func (r *rig) leaveAfterShowing(out int64, gauge func(*event.Event)) {
	r.showOut(out, gauge)
	r.send("c", 1500, ends, gauge)
	r.beat(2000, "a", "b")
}

// alarmsAtEqualReadings has a and b hold at the same readings, and reports whether that is a violation.
func (r *rig) alarmsAtEqualReadings(at int64) bool {
	for _, process := range []string{"a", "b"} {
		r.send(process, at-100)
		r.send(process, at, ch(1))
		r.send(process, at+100, ch(0))
	}
	r.finish()
	return slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated })
}

func TestAMeasuredMemberThatLeavesAcquitsNoClock(t *testing.T) {
	for _, form := range []string{"", ", at_least: 2", ", at_least: 2, for: 50ms", ", sum: p.ch, above: 1"} {
		source := "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['?']" + form + ", when: p.ch > 0%s}]"
		for _, out := range []int64{-300, 300} {
			for _, then := range []string{"nothing", "a change of rules", "a message the other way", "a timely message"} {
				r, from, to := newRig(t, fmt.Sprintf(source, "")), "a", "b"
				if r.leaveAfterShowing(out, measured(-100, 100)); out < 0 {
					from, to = to, from
				}
				switch r.idle(3000); then {
				case "a change of rules":
					r.expireAll()
					r.apply(fmt.Sprintf(source, " && true"), 11_000)
				case "a message the other way":
					r.send(from, 11_301, heard(r.send(to, 11_000)))
				case "a timely message":
					r.send(to, 11_001, heard(r.send(from, 11_000)))
				}
				if r.alarmsAtEqualReadings(13_000) != (then == "a timely message") {
					t.Errorf("%q, %d ms out, and then %s:\n%s", form, out, then, r.transcript())
				}
			}
		}
	}
}

func TestClocksThatAreAllSlowNeedOnlyAgreeOnceTheirWitnessHasLeft(t *testing.T) {
	r, gauge := groupRig(t, "processes: ['?'], at_least: 2"), measured(-100, 100)
	r.send("a", 100, ch(0))
	r.send("b", 100, ch(0))
	r.send("c", 400, ch(0), gauge)
	sent := r.send("c", 1000, gauge)
	r.send("a", 701, heard(sent))
	r.send("b", 701, heard(sent))
	r.send("c", 1500, ends, gauge)
	r.send("a", 2002, heard(r.send("b", 2001, heard(r.send("a", 2000)))))
	if !r.alarmsAtEqualReadings(3000) {
		t.Errorf("no violation:\n%s", r.transcript())
	}
}
