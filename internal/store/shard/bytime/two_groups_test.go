package bytime

import (
	"maps"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// a and c violate a count while b is taken to have left. Then b resends that time, and takes part too.
func TestEachGroupsLineHasAllTheTimeThatItViolated(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), "d")
	without, _ := countOver("a", "c")
	_, with := countOver("a", "b", "c")
	r.publish(witness(without, origin, 100*ms), span(without, verdict.None, origin+100*ms, origin+minute))
	r.publish(witness(with, origin, 100*ms))
	got := map[string]int64{}
	for _, line := range r.report(past.Always).Totals {
		got[strings.Join(line.Processes, " ")] = line.Sums[past.Violated]
	}
	if want := map[string]int64{"a c": 100 * ms, "a b c": 100 * ms}; !maps.Equal(got, want) {
		t.Errorf("the lines have %v, want %v", got, want)
	}
}
