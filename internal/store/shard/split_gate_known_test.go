package shard

import (
	"math"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// One replica's judge has left out some pairs, and is overruled only after the shard has split.
func TestAnOverruledReplicaInheritsJustTheSavedVerdicts(t *testing.T) {
	bug, sound, faulty := knownbug.Open(t, "gate-from-faulty-judge"), newBatchedMember(t), newBatchedMember(t)
	faulty.config.Share = func(set *rules.Set, placement []byte) Share {
		if len(placement) == 0 {
			return somePairs(set, placement)
		}
		return Share{Shard: 1, Shards: 2, Copied: func(string) bool { return false }}
	}
	newNetwork(topology.Ring(4), 4, sound, faulty).run(100*time.Millisecond, sound, faulty)
	saved, last := sound.batch(0, math.MaxUint64)
	faulty.propose(func(b *entry.Builder) { b.Split(entry.Split{Child: 1, Placement: []byte("halves")}) })
	if faulty.take(saved); !faulty.outcome.Overruled || faulty.Descent().Shard != 1 {
		t.Fatalf("it was not overruled as the child: %+v", faulty.Descent())
	}
	if got := faulty.Descent().Inherited; got != last {
		bug.Shows("it inherits %d verdicts of the %d saved", got, last)
	}
}
