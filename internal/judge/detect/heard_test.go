package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

// dividedRig is one of several detectors.
func dividedRig(t *testing.T, source string) *rig {
	r := newRig(t, source)
	r.config.Divided = func() bool { return true }
	r.Detector = detect.New(r.config)
	return r
}

// roll is what the detector has before it asks the other shards.
func (r *rig) roll() detect.Roll {
	call, _ := r.Call()
	return call.Roll
}

// hear says that the other shards have nothing more.
func (r *rig) hear() { r.Heard(r.roll()) }

// passHeard passes seconds in which the copies are up to date.
func (r *rig) passHeard(seconds int) {
	for range seconds {
		r.hear()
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
		"out of reach": func(r *rig) { r.hear(); r.pass(4 * time.Second) },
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
			r.hear()
			r.settle()
			r.expect("r clear 0-300", "r proven 300 w0/1 w1/1 w2/2")
		})
	}
}

const twoOrMore = "{name: r, over: all, processes: [w*], size: 2, when: p.ch == 1}"

func TestAGroupOfItsFullSizeWaitsForAShardThatWasJustCutOff(t *testing.T) {
	t.Parallel()
	for _, answer := range []string{"before the outage", "after it"} {
		t.Run(answer, func(t *testing.T) {
			r := dividedRig(t, "{epsilon: 5ms, rules: ["+twoOrMore+"]}")
			r.send("w0", 0, ch(0))
			r.send("w1", 0, ch(0))
			r.beat(100, "w0", "w1")
			asked := r.roll()
			if answer == "before the outage" {
				r.Heard(asked)
			}
			r.send("w0", 200, ch(1))
			r.send("w1", 200, ch(1))
			r.beat(500, "w0", "w1")
			r.Heard(asked)
			r.pass(2 * time.Second)
			r.expect("r clear 0-100")
			// Its home saved these before the outage was.
			r.send("w2", 150, ch(0))
			r.beat(500, "w2")
			r.passHeard(2)
			if got := r.transcript(); strings.Contains(got, "proven") || !strings.Contains(got, "-500") {
				t.Errorf("the verdicts are\n%s", got)
			}
		})
	}
}

func TestOnlyANewRuleWaitsForTheAnswerThatFollowsIt(t *testing.T) {
	t.Parallel()
	r := dividedRig(t, "{epsilon: 5ms, rules: ["+twoOrMore+"]}")
	r.send("w0", 0, ch(1))
	r.send("w1", 0, ch(1))
	r.beat(500, "w0", "w1")
	asked := r.roll()
	r.apply("{epsilon: 5ms, rules: ["+twoOrMore+", {name: s, over: all, processes: ['?[01]'], size: 2, when: p.ch == 1}]}", 100)
	r.Heard(asked)
	r.settle()
	r.expect("r proven 0 w0/1 w1/1")
	r.passHeard(1)
	if got := r.transcript(); !strings.Contains(got, "s proven 100") {
		t.Errorf("the verdicts are\n%s", got)
	}
}

func TestASilentMemberLeavesThoughItsSearchWaitsForAnotherShard(t *testing.T) {
	t.Parallel()
	r := dividedRig(t, "{epsilon: 5ms, max_silence: 2s, rules: ["+twoOrMore+"]}")
	r.send("w0", 0, ch(0))
	r.send("w1", 10, ch(0))
	r.send("w2", 20, ch(0))
	for at := range int64(4) {
		r.beat(1000*(at+1), "w0", "w1")
		r.pass(time.Second)
	}
	if got := r.Members(); len(got) != 2 {
		t.Errorf("the members are %v", got)
	}
}
