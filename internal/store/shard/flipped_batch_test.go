package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// Two replicas have agreed on some verdicts. A bit then flips in the entry that one proposes, before the log takes its checksum.
func TestABitThatFlipsInTheProposersMemoryChangesNoVerdict(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "flipped-batch-prevails")
	for fromEnd := 1; fromEnd <= 8; fromEnd++ {
		proposer, follower := newBatchedMember(t), newBatchedMember(t)
		newNetwork(topology.Ring(4), 4, proposer).run(100*time.Millisecond, proposer, follower)
		data, _ := proposer.batch(0, 10)
		flipped := slices.Clone(data)
		flipped[len(flipped)-fromEnd] ^= 1
		proposer.take(data)
		follower.take(flipped)
		if read := follower.released(); len(read) > 0 && !slices.Equal(read, proposer.released()) {
			bug.Shows("a replica gives its readers a verdict that no judge has reached")
		}
	}
}
