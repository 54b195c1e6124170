package measure

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/lab"
)

// The monitor's last news is from 2 ms. The tower changes at 5, crashes at 10, and is back at 60.
func TestAChangeThatACrashLostStaysInRange(t *testing.T) {
	for name, c := range map[string]struct {
		said          verdict.Verdict
		before, after int32
		want          float64
	}{"a repair": {sure(-9), 0, 1, 5}, "a conflict": {fine(-9, 2), 1, 0, 60}} {
		o := NewObserver(labtest.Scenario(t, "topology: {kind: ring, towers: 2}\nduration: 100ms\nhold: 30ms"), 0)
		for _, v := range (verdicts{c.said, gap(2, 60), fine(60, 110)}) {
			v.Predicate = &verdict.Predicate{Rule: "conflict", Processes: []string{"tower-1", "tower-0"}}
			o.Take(&v)
		}
		r, err := Measure(o, Record{Strikes: []world.Strike{{At: 10 * ms}, {At: 60 * ms}}, Changes: []Change{
			{At: -9 * ms, Tower: 1}, {At: -9 * ms, State: lab.State{c.before}}, {At: 5 * ms, State: lab.State{c.after}},
			{At: 10 * ms, Down: true}, {At: 60 * ms, State: lab.State{1}},
		}}, func(string) time.Duration { return ms })
		if got := r.Convergence; err != nil || !got.Holds() || got[True] != (Value{X: c.want}) || got[Likely] != got[True] {
			t.Errorf("%s: converged in %v, want %v; %v", name, got, c.want, err)
		}
	}
}
