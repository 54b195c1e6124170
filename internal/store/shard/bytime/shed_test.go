package bytime

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A thousand pairs are violated and shed. Late verdicts then cite the same time, for those and for as many others.
func TestALateViolationCountsOnceThoughPairsWereShed(t *testing.T) {
	t.Parallel()
	const pairs = 1000
	for name, between := range map[string]func(*rig){
		"at once":       func(*rig) {},
		"restored":      (*rig).reopen,
		"a minute on":   func(r *rig) { r.Tick(time.Minute, 0, Limits{}) },
		"shed yet more": (*rig).Shed,
	} {
		r := newRig(t, vfs.NewMem(1), "d")
		for i := range pairs {
			r.publish(violation(pair(i, "clash"), origin, 30*ms), span(pair(i, "clash"), verdict.None, origin+30*ms, origin+minute))
		}
		r.catchUp()
		if r.Shed(); len(r.predicates) > 0 {
			t.Fatalf("%d idle pairs are kept", len(r.predicates))
		}
		between(r)
		for i := range 2 * pairs {
			r.publish(violation(pair(i, "clash/via/hub"), origin, 30*ms))
		}
		totals, wrong := r.report(past.Always).Totals, 0
		for _, line := range totals {
			if line.Sums[past.Violated] != 30*ms {
				wrong++
			}
		}
		if len(totals) != 2*pairs || wrong > 0 {
			t.Errorf("%s, %d of %d pairs have another violated time", name, wrong, len(totals))
		}
	}
}
