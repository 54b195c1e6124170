package detect_test

import (
	"strings"
	"testing"
)

// coarseCount begins a count of two, in which a is on a channel and has wide bounds.
func coarseCount(t *testing.T, channel int64) *rig {
	t.Helper()
	r := newRig(t, lastingRule("over: all, processes: [a, b, c, d], at_least: 2, when: p.ch < 10", "60ms"))
	r.send("a", 0, ch(channel), carried(0))
	for _, process := range []string{"b", "c", "d"} {
		r.send(process, 0, ch(10), within(100))
	}
	return r
}

// expectOneStretch ends a coarseCount.
func (r *rig) expectOneStretch(certainty string) {
	r.Helper()
	r.send("a", 290, carried(0))
	r.beat(290, "b", "c", "d")
	r.finish()
	if got := r.transcript(); !strings.Contains(got, certainty) || strings.Count(got, "proven")+strings.Count(got, "possible") != 1 {
		r.Fatalf("verdicts:\n%s\nwant one that is %s", got, certainty)
	}
}

func TestACoarseClockSpoilsNoProofThatOthersMadeACountLast(t *testing.T) {
	// b and c make the count by themselves, whether or not a counts too.
	for _, channel := range []int64{10, 1} {
		r := coarseCount(t, channel)
		r.send("b", 50, ch(1))
		r.send("c", 60, ch(1))
		r.send("b", 200, ch(10))
		r.expectOneStretch("proven")
	}
}

func TestBesideACoarseClockTheOthersMustProveTheWholeStretch(t *testing.T) {
	for name, c := range map[string]struct {
		relieved, end int64
		want          string
	}{
		"d relieves c in time": {99, 121, "proven"},
		"d may be too late":    {100, 150, "possible"},
		"d is too late":        {101, 150, "possible"},
		"it may be too short":  {99, 120, "possible"},
	} {
		t.Run(name, func(t *testing.T) {
			r := coarseCount(t, 1)
			r.send("b", 50, ch(1))
			r.send("c", 60, ch(1))
			r.send("c", 100, ch(10))
			r.send("d", c.relieved, ch(1))
			r.send("b", c.end, ch(10))
			r.expectOneStretch(c.want)
		})
	}
}
