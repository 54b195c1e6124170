package detect_test

import (
	"slices"
	"testing"
	"time"
)

// w0 and w1 are down until 100, and w2 serves until it leaves.
func TestAnOutageIsProvenOnlyIfItOutlastsTheServingMember(t *testing.T) {
	for leaves, want := range map[int64]string{
		50: "r proven 50 w0/1 w1/1", 94: "r proven 94 w0/1 w1/1", 98: "r possible 98 w0/1 w1/1", 105: "r possible 105 w0/1 w1/1", 106: "", 115: "",
	} {
		r := newRig(t, groupRule("'w*'"))
		r.send("w0", 0, ch(1))
		r.send("w1", 0, ch(1))
		r.send("w2", 0, ch(0))
		r.send("w2", leaves, ends)
		r.beat(99, "w0", "w1")
		r.send("w0", 100, ch(0))
		r.send("w1", 100, ch(0))
		r.beat(600, "w0", "w1")
		r.expectViolations(want)
	}
}

// w0 and w1 are down from 100, and w2 serves from when it joins.
func TestAnOutageIsProvenOnlyIfItBeginsWellBeforeAServingMemberJoins(t *testing.T) {
	for joins, want := range map[int64]string{102: "r possible 100 w0/2 w1/1", 106: "r proven 100 w0/2 w1/1"} {
		r := newRig(t, groupRule("'w*'"))
		r.send("w0", 0, ch(0))
		r.send("w1", 0, ch(1))
		r.send("w2", joins, ch(0))
		r.send("w0", 100, ch(1))
		r.beat(600, "w0", "w1", "w2")
		r.expectViolations(want)
	}
}

func TestTightBoundsProveAnOutageCloseToAChangeOfMembers(t *testing.T) {
	t.Parallel()
	r, sure := newRig(t, groupRule("'w*'")), offset(-10, 10)
	r.send("w0", 0, ch(1), sure)
	r.send("w1", 0, ch(1), sure)
	r.send("w2", 0, ch(0), sure)
	r.send("w2", 98, ends)
	r.send("w0", 100, ch(0))
	r.beat(600, "w0", "w1")
	r.pass(time.Second)
	if got := violationsOf(r); !slices.Equal(got, []string{"r proven 98 w0/1 w1/1"}) {
		t.Errorf("the violations are %q", got)
	}
}
