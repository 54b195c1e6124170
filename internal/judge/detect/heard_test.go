package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/detect"
)

// dividedRig is one of several detectors.
func dividedRig(t *testing.T, source string) *rig {
	r := newRig(t, source)
	r.config.Divided = func() bool { return true }
	r.Detector = detect.New(r.config)
	return r
}

// passHeard passes seconds in which the copies are up to date.
func (r *rig) passHeard(seconds int) {
	for range seconds {
		r.Heard()
		r.pass(time.Second)
	}
}

func TestAWaitForCopiesMakesNoGapOfTheFuture(t *testing.T) {
	t.Parallel()
	r := dividedRig(t, "{epsilon: 5ms, max_silence: 2s, rules: [{name: r, over: all, processes: [lb, w*], when: p.ch == 1}]}")
	r.send("w0", 0, ch(0))
	for at := range int64(8) {
		r.beat(1+at, "w0")
		r.pass(time.Second)
	}
	r.send("lb", 100, ch(0))
	for at := int64(200); at < 1000; at += 100 {
		r.send("lb", at, ch(min(at/500, 1)))
		r.send("w0", at, ch(min(at/500, 1)))
		r.passHeard(1)
	}
	r.passHeard(8)
	if got := r.transcript(); !strings.Contains(got, "r possible 500") || r.Floor() > t0+60_000*ms {
		t.Errorf("all is decided up to %v, with the verdicts\n%s", time.Unix(0, r.Floor()), got)
	}
}

func TestAGroupOfItsFullSizeWaitsForTheCopiesOfItsOtherMembers(t *testing.T) {
	t.Parallel()
	const source = "{epsilon: 5ms, rules: [{name: r, over: all, processes: [w*], size: 2, when: p.ch == 1}]}"
	for name, before := range map[string]func(*rig){
		"never heard":  func(*rig) {},
		"out of reach": func(r *rig) { r.Heard(); r.pass(4 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			r := dividedRig(t, source)
			before(r)
			r.send("w0", 0, ch(1))
			r.send("w1", 0, ch(1))
			r.beat(500, "w0", "w1")
			r.pass(7 * time.Second)
			r.send("w2", 0, ch(0))
			r.send("w2", 300, ch(1))
			r.beat(500, "w2")
			r.Heard()
			r.settle()
			r.expect("r clear 0-300", "r proven 300 w0/1 w1/1 w2/2")
		})
	}
}

func TestAGroupOfItsFullSizeWaitsForAShardThatWasJustCutOff(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "member-just-cut-off")
	r := dividedRig(t, "{epsilon: 5ms, rules: [{name: r, over: all, processes: [w*], size: 2, when: p.ch == 1}]}")
	r.Heard()
	r.pass(2 * time.Second)
	r.send("w0", 0, ch(1))
	r.send("w1", 0, ch(1))
	r.beat(500, "w0", "w1")
	// Its home saved these before the others were.
	r.send("w2", 0, ch(0))
	r.beat(500, "w2")
	r.passHeard(2)
	if got := r.transcript(); strings.Contains(got, "proven") {
		bug.Shows("an outage is reported without the third member:\n%s", got)
	}
}
