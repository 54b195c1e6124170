package measure

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestObserver(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 2}\nduration: 100ms\nhold: 30ms")
	type v = verdict.Verdict
	span := func(status verdict.Status, from, to int64) v {
		return v{Status: status, From: from * 1e6, To: to * 1e6}
	}
	fine := func(from, to int64) v { return span(verdict.Clear, from, to) }
	proven := func(from int64) v { return v{Status: verdict.Violated, Proven: true, From: from * 1e6} }
	for name, c := range map[string]struct {
		verdicts         []v
		earliest, latest float64
		converged        bool
	}{
		"clear all along":        {[]v{fine(-9, 50), fine(50, 110)}, 0, 0, true},
		"proven":                 {[]v{proven(-9), fine(10, 110)}, 9, 11, true},
		"proven, then possible":  {[]v{proven(0), fine(10, 20), span(verdict.Violated, 20, 0), fine(25, 110)}, 9, 26, true},
		"uncertain is not clear": {[]v{proven(0), span(verdict.Uncertain, 10, 40), fine(40, 110)}, 9, 41, true},
		"clear too briefly":      {[]v{proven(0), fine(80, 110)}, 79, 81, false},
		"still open":             {[]v{fine(0, 5), proven(5)}, 4, 100, false},
		"open at the end":        {[]v{fine(0, 5), proven(5), proven(105)}, 99, 100, false},
		"silent":                 {[]v{proven(0), fine(10, 60)}, 9, 100, false},
		"violated after the end": {[]v{fine(0, 102), proven(102)}, 0, 1, true},
	} {
		o := NewObserver(s, 0)
		for _, next := range c.verdicts {
			next.Predicate = &verdict.Predicate{Rule: "conflict", Processes: []string{"tower-1", "tower-0"}}
			o.Take(&next)
		}
		got := o.Seen(func(string) time.Duration { return time.Millisecond })
		if Milliseconds(got.Earliest) != c.earliest || Milliseconds(got.Latest) != c.latest || got.Converged != c.converged {
			t.Errorf("%s: got %v to %v, converged %t", name, got.Earliest, got.Latest, got.Converged)
		}
	}
}

func TestTruth(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 3}\nduration: 100ms")
	const ms = time.Millisecond
	set := func(at, tower int, channel int32) Change {
		return Change{At: time.Duration(at) * ms, Tower: tower, State: [4]int32{channel}}
	}
	got := Truth(s, []Change{
		set(-5, 0, 1), set(-5, 1, 1), set(-5, 2, 1), set(10, 0, 0), set(20, 1, 2), {At: 30 * ms, Tower: 2, Down: true}, set(40, 2, 1), set(101, 2, 0),
	})
	if got.Settled != 40*ms || got.Violated.Any != 20*ms || got.Violated.Total != 40*ms || got.Violated.Edges[0] != 3 {
		t.Errorf("settled at %v, after %v and %v in violation", got.Settled, got.Violated.Any, got.Violated.Total)
	}
}

func TestMedianIntervalCoversAsOftenAsItSays(t *testing.T) {
	for n, want := range map[int]int{1: 0, 5: 0, 6: 1, 20: 6, 100: 40, 5000: 2431} {
		if got := outerRank(n); got != want {
			t.Errorf("the rank for %d samples is %d, want %d", n, got, want)
		}
	}
	random, covered := rand.New(rand.NewPCG(1, 1)), 0
	for range 2000 {
		samples := make([]Estimate, 20)
		for i := range samples {
			x := random.ExpFloat64()
			if samples[i] = (Estimate{x, x, x}); x > 1.5 {
				samples[i] = Estimate{1.5, math.Inf(1), math.Inf(1)} // it never converged
			}
		}
		if m := Median(samples); m.Lo <= math.Ln2 && math.Ln2 <= m.Hi {
			covered++
		}
	}
	if covered < 1900 || covered > 1950 {
		t.Errorf("the interval held the median %d times in 2000", covered)
	}
}

func TestBreakEven(t *testing.T) {
	levels := []Level{
		{Rate: 0, SpeedUp: Estimate{3, 4, 5}}, {Rate: 10, SpeedUp: Estimate{0.9, 2, 3}},
		{Rate: 20, SpeedUp: Estimate{0.4, 0.5, 1.1}}, {Rate: 30, SpeedUp: Estimate{0.1, 0.2, 0.3}},
	}
	if got, found := BreakEven(levels); !found || got != (Estimate{0, 15, 30}) {
		t.Errorf("got %v, %t", got, found)
	}
	if got, found := BreakEven(levels[:2]); found {
		t.Errorf("found %v where lock-free always leads", got)
	}
}
