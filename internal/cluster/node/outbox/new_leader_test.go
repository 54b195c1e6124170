package outbox

import (
	"testing"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestANewLeaderIsNotSentWhatOnlyWaitsForTheJudge(t *testing.T) {
	for name, c := range map[string]struct {
		committed []uint64
		again     int
	}{
		"in order":          {[]uint64{1, 2}, 1},
		"all":               {[]uint64{1, 2, 3}, 0},
		"after a lost one":  {[]uint64{1, 3}, 2},
		"before their turn": {[]uint64{2, 1}, 2},
	} {
		r := newRig()
		for range 3 {
			r.add(10, false)
			r.step(0)
		}
		for _, number := range c.committed {
			r.Committed(entry.ID{Origin: 1, Number: number}, nil)
		}
		r.proposed, r.leader, r.term = nil, 2, 2
		if r.step(0); len(r.proposed) != c.again {
			t.Errorf("%s: %d batches went again, want %d", name, len(r.proposed), c.again)
		}
	}
}
