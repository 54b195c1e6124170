package shard

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// A reader can take the lock as soon as the judge lets go of it, which is before Apply returns.
func TestAReportRightAfterTheJudgeHasItsVerdicts(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(4), 4, m)
	var settled past.Sums
	for range 20 {
		for _, data := range n.entries(m.Handle) {
			m.index++
			m.log.entries[m.index] = data
			_, err := m.Machine.take(m.index, data)
			m.must(err)
			early, _ := m.totals(past.Always)
			m.verdicts.Publish()
			settled, _ = m.totals(past.Always)
			if early != settled {
				t.Fatalf("entry %d gave %+v, and then %+v", m.index, early, settled)
			}
		}
	}
	if settled == (past.Sums{}) {
		t.Error("nothing was violated")
	}
}
