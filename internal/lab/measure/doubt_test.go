package measure

import (
	"testing"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func TestALeadInLikelyViolationsIsNotEnough(t *testing.T) {
	for want, spoil := range map[Doubt]func(trial int, leader *Result){
		NoDoubt:       func(int, *Result) {},
		Stuck:         func(trial int, r *Result) { r.Convergence[True].Censored = trial == 0 },
		RangesOverlap: func(_ int, r *Result) { r.Recovery[scenario.Crash].Mean[All].X = 9 },
		TrulyChance:   func(trial int, r *Result) { r.Recovery[scenario.Crash].Mean[True].X = float64(trial % 2 * 18) },
	} {
		var l Level
		for trial := range 10 {
			var free, locking Result
			free.Recovery[scenario.Crash] = Recovery{Timed: 1, Mean: Reading{{X: 1}, {X: 2}, {X: 3}, {X: 2}}}
			locking.Recovery[scenario.Crash] = Recovery{Timed: 1, Mean: Reading{{X: 9}, {X: 10}, {X: 11}, {X: 10}}}
			spoil(trial, &free)
			l.Runs[world.LockFree], l.Runs[world.Locking] = append(l.Runs[world.LockFree], free), append(l.Runs[world.Locking], locking)
		}
		if c := l.Compare(RecoveryFrom(scenario.Crash)); c.Doubt() != want || c.SettledAmong(3) != (want == NoDoubt) {
			t.Errorf("got doubt %d, want %d", c.Doubt(), want)
		}
	}
}
