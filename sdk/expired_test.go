package sdk_test

import (
	"errors"
	"testing"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

func TestGoesOnPastExpiredEventsUnlessAnotherHasSentMore(t *testing.T) {
	for others, want := range map[uint64]error{0: nil, 1 << 20: sdk.ErrSuperseded} {
		c := newCluster(t, 1)
		p := c.connect("a")
		save(t, p, 1)
		c.nodes[0].refuseWith(func(f *event.Frame) wire.Outcome {
			// An earlier copy was saved, and its answer lost.
			c.nodes[0].store.save(f)
			return wire.Outcome{Code: wire.Expired, Incarnation: f.Incarnation, NextSeq: f.Seq + uint64(f.Count) + others}
		})
		must(t, p.Set(sdk.Int("n", 2)))
		if err := flush(p); !errors.Is(err, want) {
			t.Fatalf("with %d events of another, Flush returned %v", others, err)
		}
		if want == nil {
			c.nodes[0].refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{} })
			save(t, p, 3)
			c.wantStates("a", 1, 2, 3)
		}
	}
}
