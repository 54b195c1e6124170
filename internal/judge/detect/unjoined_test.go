package detect_test

import (
	"fmt"
	"testing"
)

// oneDown has w0 serving and w1 down.
func oneDown(t *testing.T) *rig {
	r := newRig(t, groupRule("'w*'"))
	r.send("w0", 0, ch(0))
	r.send("w1", 0, ch(1))
	return r
}

// w2 may be slow by up to epsilon, and so may have begun to serve only after the outage had.
func TestAnOutageJustAfterAJoiningByLabelsIsNotClear(t *testing.T) {
	t.Parallel()
	for joins, want := range map[int64]string{100: "r/via/w2 possible 100 w0/2 w1/1", 95: "r/via/w2 possible 100 w0/2 w1/1", 94: ""} {
		r := oneDown(t)
		r.send("w2", joins, ch(0))
		r.send("w0", 100, ch(1))
		r.beat(600, "w0", "w1", "w2")
		r.expectViolations(want)
	}
}

func TestEvidenceThatAJoiningCameFirstRulesOutTheOutage(t *testing.T) {
	t.Parallel()
	r := oneDown(t)
	r.send("w0", 100, ch(1), heard(r.send("w2", 99, ch(0))))
	r.beat(600, "w0", "w1", "w2")
	r.expectViolations("")

	r, sure := newRig(t, groupRule("'w*'")), offset(-10, 10)
	r.send("w0", 0, ch(0), sure)
	r.send("w1", 0, ch(1), sure)
	r.send("w2", 99, ch(0), sure)
	r.send("w0", 100, ch(1))
	r.beat(600, "w0", "w1", "w2")
	r.expectViolations("")
}

func TestSeveralJoinersHideNoOutage(t *testing.T) {
	t.Parallel()
	r := oneDown(t)
	r.send("w2", 97, ch(0))
	r.send("w3", 98, ch(1))
	r.send("w4", 99, ch(0))
	r.send("w0", 100, ch(1))
	r.beat(600, "w0", "w1", "w2", "w3", "w4")
	r.expectViolations("r/via/w2 possible 100 w0/2 w1/1 w3/1")
}

// w2 is down too, but began only when it had heard that the outage was over.
func TestAJoinerThatCameAfterTheOutageDoesNotHideIt(t *testing.T) {
	t.Parallel()
	r := oneDown(t)
	r.send("w0", 100, ch(1))
	r.send("w2", 99, ch(1), heard(r.send("w0", 101, ch(0))))
	r.beat(600, "w0", "w1", "w2")
	r.expectViolations("r/via/w2 possible 100 w0/2 w1/1")
}

// By their labels w2 takes over from w0 in time, and w1 is never alone.
func TestAnOutageBetweenALeavingAndAJoiningThatMayHaveCrossedIsReported(t *testing.T) {
	t.Parallel()
	for joins, want := range map[int64]string{98: "r/via/w2 possible 100 w1/1", 90: ""} {
		r := oneDown(t)
		r.send("w2", joins, ch(0))
		r.send("w0", 100, ends)
		r.beat(600, "w1", "w2")
		r.expectViolations(want)
	}
}

func TestAJoinerRepeatsNoOutage(t *testing.T) {
	t.Parallel()
	r := oneDown(t)
	r.send("w0", 50, ch(1))
	r.send("w2", 99, ch(0))
	r.send("w3", 100, ch(0))
	r.beat(600, "w0", "w1", "w2", "w3")
	r.expectViolations("r proven 50 w0/2 w1/1")
}

func TestACrowdsSieveHidesNoOutageAtAJoining(t *testing.T) {
	t.Parallel()
	r, sure, names, want := newRig(t, groupRule("'w*'")), offset(-2000, 2000), []string{"w99"}, "r/via/w99 possible 103 w0/2"
	r.send("w0", 0, ch(0), sure)
	for i := 10; i < 90; i++ {
		names = append(names, fmt.Sprint("w", i))
		r.send(names[len(names)-1], 0, ch(1), sure)
		want += fmt.Sprintf(" w%d/1", i)
	}
	r.send("w99", 100, ch(0), sure)
	r.beat(101, "w99")
	r.send("w99", 200, ch(1))
	r.send("w0", 103, ch(1))
	r.send("w0", 104, ch(0))
	r.beat(600, append(names, "w0")...)
	r.expectViolations(want)
}
