package skew

import (
	"math"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
)

func TestStudy(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten million alarms to match the formula")
	}
	s := labtest.Scenario(t, `
topology: {kind: hexagonal, towers: 100}
options: {channels: 64}
hop_rate: 2000
duration: 100ms
skew_study: {processes: 500, sends: 0.0001}`)
	study, err := Run(t.Context(), s, 1, func(int) {})
	if err != nil {
		t.Fatal(err)
	}
	if d := study.Deviation(); !(d <= 0.03) || math.Abs(Formula(s.Skew, 720)-0.302) > 0.001 {
		t.Errorf("the false alarms are %v from the formula", d)
	}
	for _, n := range study.Networks {
		for monitor := WithinEpsilon; monitor <= Bounded; monitor++ {
			if n.MissedShare(monitor) != 0 {
				t.Errorf("delay %v: %s missed %v", n.Delay, Monitors[monitor], n.MissedShare(monitor))
			}
		}
		if n.RealShare(ProvenOnly) != 1 || n.RealShare(Bounded) < 0.75 || n.MissedShare(Timestamps) < 0.5 {
			t.Errorf("delay %v: %+v", n.Delay, n)
		}
	}
	// With no messages, states of length L are truly together L/(L+epsilon) of the time.
	if got := study.Networks[1].RealShare(Textbook); math.Abs(got-0.5/5.5) > 0.015 {
		t.Errorf("with no messages, %v of the textbook's alarms are real", got)
	}
}

// TestGargAgreesWithTheDefinition compares it with checking every pair of heads.
func TestGargAgreesWithTheDefinition(t *testing.T) {
	moments := execute(&scenario.SkewStudy{Processes: 6, Ticks: 20_000, Truth: 0.05, Sends: 0.03}, schedule.Random(1, 1))
	got, want, dropped := spreads(slices.Clone(moments)), make([]int, 1000), 0
	for !slices.ContainsFunc(moments, func(q []moment) bool { return len(q) == 0 }) {
		earliest, latest, outdated := 0, int32(0), -1
		for i, q := range moments {
			if latest = max(latest, q[0].tick); q[0].tick < moments[earliest][0].tick {
				earliest = i
			}
			if slices.ContainsFunc(moments, func(other []moment) bool { return q[0].tick <= (*other[0].clock)[i] }) {
				outdated = i
			}
		}
		if outdated >= 0 {
			moments[outdated], dropped = moments[outdated][1:], dropped+1
			continue
		}
		want[latest-moments[earliest][0].tick]++
		moments[earliest] = moments[earliest][1:]
	}
	if dropped < 1000 || len(got) < 20 || !slices.Equal(append(got, make([]int, len(want)-len(got))...), want) {
		t.Errorf("after %d were dropped, got %v\nwant %v", dropped, got, want[:len(got)])
	}
}
