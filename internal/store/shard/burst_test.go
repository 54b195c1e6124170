package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestABurstBetweenTwoTicksExpiresOnlyAsFarAsTheBudgetDemands(t *testing.T) {
	t.Parallel()
	const budget = 8 << 20
	m := newMember(t)
	s := &backlogs{story: newStory(t, entry.Version, "epsilon: 5ms\nrules: [{name: clash, "+bothHold+"}]", m)}
	tick := func() { s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second, Disk: budget}) }) }
	for tick(); m.Usage().Bytes < budget/8*7; {
		s.save(s.frame("busy", 100))
	}
	for range 10 {
		tick()
	}
	if f := m.Footprint(); f.Kept < budget/8*5 || BudgetFor(f.Kept) > budget {
		t.Errorf("it has %+v", f)
	}
}
