package measure

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAConflictJustOutsideTheRunWidensItsRange(t *testing.T) {
	// By clocks that may be 1 ms out, each lies 0.5 ms outside.
	before, after := fine(0, 110), sure(100)
	before.From, after.From = -500_000, 100_500_000
	for name, list := range map[string][]verdict.Verdict{"before": {sure(-9), before}, "after": {fine(-9, 100), after, fine(105, 110)}} {
		if r, err := observe(t, list); err != nil || r.Violated[All].Any != ms/2 {
			t.Errorf("%s: at most %v was in violation, %v; want 500µs", name, r.Violated[All].Any, err)
		}
	}
}
