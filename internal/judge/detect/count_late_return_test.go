package detect_test

import (
	"strings"
	"testing"
	"time"
)

// p1 closes, and returns in violation. Until that is saved, only a size can say that it is to return.
func TestAViolationOfAMemberWhoseReturnIsSavedLateIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		size    string
		seconds int64
		want    []string
	}{
		"in time": {"", 4, []string{"r clear 100-220", "r clear 220-500", "r proven 500 p0/1 p1/1", "r clear 700-8000"}},
		"late":    {"", 7, []string{"r clear 100-220", "r clear 220-2000", "r clear 2000-7000", "r/via/p1 proven 500 p0/1 p1/1", "r clear 7000-8000"}},
		"late, but expected": {"size: 2, ", 7, []string{
			"r clear 100-200", "r uncertain gap 200-220", "r uncertain gap 220-2000", "r clear 2000-8000", "r/via/p1 proven 500 p0/1 p1/1",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['p*'], "+c.size+"at_least: 2, when: p.ch == 5}]")
			r.send("p0", 100, ch(5))
			r.send("p1", 100, ch(0))
			r.send("p1", 200, ends)
			for second := range c.seconds {
				r.beat(1000*(second+1), "p0")
				r.pass(time.Second)
			}
			r.send("p1", 500, ch(5), restarted)
			r.send("p1", 700, ch(0))
			r.beat(8000, "p0", "p1")
			r.pass(6 * time.Second)
			r.finish()
			r.expect(c.want...)
		})
	}
}

// p0 closes a millisecond before p1 starts, so their states may have coexisted.
func TestALateMemberIsJudgedBesideOneThatHadJustLeft(t *testing.T) {
	possibleAfter := func(seconds int64) bool {
		r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['p*'], at_least: 2, when: p.ch == 5}]")
		r.send("p0", 100, ch(5))
		r.send("p2", 100, ch(0))
		r.send("p0", 499, ends)
		for second := range seconds {
			r.beat(1000*(second+1), "p2")
			r.pass(time.Second)
		}
		r.send("p1", 500, ch(5))
		r.send("p1", 700, ch(0))
		r.beat(8000, "p1", "p2")
		r.pass(6 * time.Second)
		r.finish()
		return strings.Contains(r.transcript(), "possible 500 p0/1 p1/1")
	}
	if !possibleAfter(4) {
		t.Fatal("no violation is reported, though p1 is in time")
	}
	if !possibleAfter(7) {
		t.Error("no violation is reported once p1's events are 7 s late")
	}
}
