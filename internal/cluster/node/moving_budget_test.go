package node

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

func TestAShardAndOneThatMovesInShareTheDisk(t *testing.T) {
	bug := knownbug.Open(t, "drain-fills-receiver")
	flags := quota.Flags{Disk: 85 << 20}
	volume := func(kept ...uint64) quota.Report {
		return quota.Disk{Free: 40 << 20, Total: 100 << 20, Kept: kept}.Report()
	}
	// Node 3 is copying the second shard, so that replica has kept nothing and does not answer.
	alone, receiver := volume(60<<20), volume(60<<20, 0)
	resident := sizesOf(flags, placement.Seats{Holders: []uint64{1, 2, 3}}, map[uint64]quota.Report{1: alone, 2: alone, 3: receiver})
	moving := placement.Seats{Holders: []uint64{3, 4, 5}, Coming: []uint64{3}, Leaving: []uint64{6}}
	incoming := sizesOf(flags, moving, map[uint64]quota.Report{3: quota.Unknown, 4: alone, 5: alone, 6: alone})
	if both := resident.Budget + incoming.Budget; both > flags.Disk {
		bug.Shows("the budgets come to %d MiB", both>>20)
	}
}
