package tenancy

import (
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestAShardWhoseNewcomersAreFrozenExpiresBeforeItsVolumesFill(t *testing.T) {
	const volume, kept = 100 << 20, 60 << 20
	flags := quota.Flags{Disk: 10 << 30}
	small := quota.Disk{Free: volume - kept, Total: volume, Histories: quota.Histories{Of: []shard.Footprint{{Kept: kept}}}}.Report()
	seats := placement.Seats{Holders: []uint64{4, 5, 6}, Coming: []uint64{4, 5, 6}, Leaving: []uint64{1, 2, 3}}
	budget := func(newcomer quota.Report) uint64 {
		return Sizes(flags, seats, map[uint64]quota.Report{1: small, 2: small, 3: small, 4: newcomer, 5: newcomer, 6: newcomer}).Budget
	}
	if got := budget(small); got > volume {
		t.Fatalf("the budget is %d MiB even when the newcomers report", got>>20)
	}
	frozen := quota.Unknown
	frozen.Room = 0
	if got := budget(frozen); got > volume {
		t.Errorf("the budget is %d MiB, on volumes of %d", got>>20, volume>>20)
	}
}
