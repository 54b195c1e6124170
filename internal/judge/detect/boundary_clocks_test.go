package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// downTogether has w0 and w1 down from the start, on clocks that are known to be right.
func downTogether(t *testing.T, source string) *rig {
	r := newRig(t, source)
	r.send("w0", 0, ch(1), offset(-10, 10))
	r.send("w1", 0, ch(1), offset(-10, 10))
	return r
}

func (r *rig) expectNoProof() {
	r.Helper()
	r.pass(6 * time.Second)
	if got := r.transcript(); !strings.Contains(got, "possible") || strings.Contains(got, "proven") {
		r.Errorf("the violations should be only possible:\n%s", got)
	}
}

// The old server may be 3 ms slow, and so may have stopped after the new one began.
func TestNoOutageIsProvenBetweenALeavingAndAJoiningThatMayHaveCrossed(t *testing.T) {
	t.Parallel()
	r := downTogether(t, groupRule("'w*'"))
	r.send("w2", 0, ch(0), offset(-3000, 3000))
	r.send("w2", 100, ends)
	r.send("w3", 102, ch(0), offset(-10, 10))
	r.beat(600, "w0", "w1", "w3")
	r.expectNoProof()
}

func TestAMemberThatLeavesLaterDoesNotSettleWhenAnotherLeft(t *testing.T) {
	t.Parallel()
	r := downTogether(t, groupRule("'w*'"))
	r.send("w2", 0, ch(0), offset(-4000, 4000))
	r.send("w3", 0, ch(0), offset(-10, 10))
	r.send("w2", 100, ends)
	r.send("w3", 101, ends)
	r.send("w0", 103, ch(0))
	r.beat(600, "w0", "w1")
	r.expectNoProof()
}

func TestANewRuleKnowsWhoLeftJustBeforeIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, unrelated)
	r.send("w0", 0, ch(1))
	r.send("w1", 0, ch(1))
	r.send("w2", 0, ch(0))
	r.send("w2", 100, ends)
	r.apply(groupRule("'w*'"), 101)
	r.beat(102, "w0", "w1")
	r.send("w0", 103, ch(0))
	r.beat(600, "w0", "w1")
	r.expectNoProof()
}

// x served all through the gap of a and b, and is forgotten before they return.
func TestAGapProvesNothingOnceAMemberOfItsTimeIsForgotten(t *testing.T) {
	t.Parallel()
	r := silenced(t, everyOn2("[a, b, 'x*'], size: 2"))
	r.send("x", 10, ch(1))
	r.GiveUp("a", 0)
	r.GiveUp("b", 0)
	r.send("x", 2000, ends)
	r.pass(time.Hour)
	r.expireAll()
	r.pass(time.Hour)
	r.expireAll()
	r.expectForgotten(time.Minute, "x")
	for _, process := range []string{"a", "b"} {
		r.send(process, 50, restarted, ch(2))
		r.send(process, 500, ch(1))
	}
	r.beat(3000, "a", "b")
	r.pass(6 * time.Second)
	r.expectNoProof()
}

// All three clocks agree, and are 300 ms off. Only some say so, which puts their labels apart from the others'.
func TestNoOutageIsProvenThatTheReadingsPutInsideTheServersTime(t *testing.T) {
	t.Parallel()
	for _, off := range []int64{-300, 300} {
		for _, serverKnows := range []bool{false, true} {
			for _, leaves := range []bool{false, true} {
				t.Run(fmt.Sprint(off, serverKnows, leaves), func(t *testing.T) {
					r, server, others := newRig(t, groupRule("'w*'")), asItIs, offset(1000*off-10, 1000*off+10)
					if serverKnows {
						server, others = others, server
					}
					r.send("w0", 0, ch(0), others)
					r.send("w1", 0, ch(1), others)
					if leaves {
						r.send("w2", 0, ch(0), server)
						r.send("w2", 1150, ends)
					} else {
						r.send("w2", 900, ch(0), server)
						r.beat(3000, "w2")
					}
					r.send("w0", 1000, ch(1))
					r.send("w0", 1050, ch(0))
					r.beat(3000, "w0", "w1")
					if r.pass(6 * time.Second); strings.Contains(r.transcript(), "proven") {
						t.Error("an outage is proven")
					}
				})
			}
		}
	}
}

// unevenBounds are the clocks of a server that leaves and of a member that is down. No other member has bounds.
var unevenBounds = map[string]struct{ server, member func(*event.Event) }{
	"a member reports":     {asItIs, offset(-10, 10)},
	"a member is measured": {asItIs, measured(-10, 10)},
	"the server is slow":   {around(-2, 10), asItIs},
	"the server is fast":   {around(2, 10), asItIs},
	"the server is far":    {around(0, 30_000), asItIs},
}

// w2 serves until 100. The outage of the others ends before that, as w0 recovers or w3 joins.
func TestEpsilonOrdersALeavingIfOnlySomeMembersHaveBounds(t *testing.T) {
	t.Parallel()
	for name, c := range unevenBounds {
		for _, serves := range []string{"w0", "w3"} {
			for from, want := range map[int64]bool{85: false, 94: false, 96: true} {
				t.Run(fmt.Sprint(name, " ", serves, " ", from), func(t *testing.T) {
					r := newRig(t, groupRule("'w*'"))
					r.send("w0", 0, ch(0))
					r.send("w1", 0, ch(1), c.member)
					r.send("w2", 0, ch(0), c.server)
					r.send("w0", 50, ch(1))
					r.send(serves, from, ch(0))
					r.send("w2", 100, ends, c.server)
					r.send("w1", 600, c.member)
					r.beat(600, "w0", serves)
					r.pass(6 * time.Second)
					if got := r.transcript(); strings.Contains(got, "possible") != want || strings.Contains(got, "proven") {
						t.Errorf("a possible outage is wanted: %v, and the verdicts are:\n%s", want, got)
					}
				})
			}
		}
	}
}

// w3 is known to be 15 ms fast, and has the last reading. w2 has no bounds, and leaves last.
func TestALeaversReadingIsCheckedAgainstItsOwnLabel(t *testing.T) {
	t.Parallel()
	for recovers, want := range map[int64]bool{104: false, 109: true} {
		r := newRig(t, groupRule("'w*'"))
		r.send("w0", 0, ch(0))
		r.send("w1", 0, ch(1))
		r.send("w2", 0, ch(0))
		r.send("w3", 15, ch(0), around(15, 10))
		r.send("w0", 50, ch(1))
		r.send("w3", 115, ends, around(15, 10))
		r.beat(102, "w0", "w1", "w2")
		r.send("w0", recovers, ch(0))
		r.send("w2", 110, ends)
		r.beat(600, "w0", "w1")
		if r.pass(6 * time.Second); strings.Contains(r.transcript(), "possible") != want {
			t.Errorf("a possible outage is wanted: %v, and the verdicts are:\n%s", want, r.transcript())
		}
	}
}

// w1 may have gone down before w2 joined to serve. w3 is down too, but surely came after w2.
func TestAnOutageBeforeTwoJoiningsIsReported(t *testing.T) {
	t.Parallel()
	for down, want := range map[int64]bool{103: true, 106: false} {
		r := newRig(t, groupRule("'w*'"))
		r.send("w0", 0, ch(1))
		r.send("w1", 0, ch(0))
		r.send("w2", 100, ch(0), offset(-10, 10))
		r.send("w3", 102, ch(1), offset(-10, 10))
		r.send("w1", down, ch(1))
		r.beat(600, "w0", "w1", "w2", "w3")
		if r.pass(6 * time.Second); strings.Contains(r.transcript(), "possible") != want {
			t.Errorf("a possible outage is wanted: %v, and the verdicts are:\n%s", want, r.transcript())
		}
	}
}

// w0 is down twice, and only the first time began before w2 joined to serve.
func TestAnOutageBeforeAJoiningIsFoundInAnEarlierInterval(t *testing.T) {
	t.Parallel()
	r := newRig(t, groupRule("'w*'"))
	r.send("w0", 0, ch(1), offset(-10, 10))
	r.send("w1", 0, ch(0))
	r.send("w2", 100, ch(0), offset(-10, 10))
	r.send("w0", 101, ch(0))
	r.send("w0", 102, ch(1))
	r.send("w1", 103, ch(1))
	r.beat(600, "w0", "w1", "w2")
	r.pass(6 * time.Second)
	r.expectViolations("r/via/w2 possible 103 w0/1 w1/2")
}
