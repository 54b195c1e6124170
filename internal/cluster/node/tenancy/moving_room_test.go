package tenancy

import (
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestAMovingShardHasTheRoomOfWhicheverDisksCanSave(t *testing.T) {
	const kept = 300 << 20
	volume := func(free uint64) quota.Report {
		return quota.Disk{Free: free, Total: 100 << 30, Histories: quota.Histories{Of: []shard.Footprint{{Kept: kept}}}}.Report()
	}
	roomy, full, copying := volume(60<<30), volume(0), quota.Unknown
	copying.Room = 0
	seats := placement.Seats{Holders: []uint64{4, 5, 6}, Coming: []uint64{4, 5, 6}, Leaving: []uint64{1, 2, 3}}
	for name, c := range map[string]struct {
		left, reached quota.Report
		grows         bool
	}{
		"the newcomers are copying":    {roomy, copying, true},
		"it is moving from full disks": {full, copying, false},
		"the newcomers have caught up": {full, roomy, true},
	} {
		sizes := Sizes(quota.Flags{}, seats, map[uint64]quota.Report{1: c.left, 2: c.left, 3: c.left, 4: c.reached, 5: c.reached, 6: c.reached})
		if sizes.Ceiling > kept != c.grows || sizes.Budget < 2*kept {
			t.Errorf("when %s, the sizes are %+v", name, sizes)
		}
	}
}
