package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAQuietPairIsUndecidedWhileEitherMemberIs(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), "d")
	own, _ := countOver("a", "b")
	r.publish(violation(own, origin, 10*ms))
	r.catchUp()
	v := r.view()
	for name, decided := range map[string]int64{"a": 900 * ms, "b": 700 * ms, "c": 100 * ms} {
		rest := past.Between(origin+decided, past.Always.To)
		v.Frontiers = append(v.Frontiers, standing.Frontier{Rule: own.Rule, Processes: []string{name}, Group: true, Undecided: rest})
	}
	report, err := v.Report(past.Between(origin, origin+1000*ms), origin+minute)
	r.must(err)
	if len(report.Totals) != 1 || report.Totals[0].Undecided != 300*ms {
		t.Errorf("the totals are %v; want one pair with 300 ms undecided", report.Totals)
	}
}
