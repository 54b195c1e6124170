package sdk_test

import (
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAKeyFrameFollowsEachMark(t *testing.T) {
	c := newCluster(t, 1)
	n, p := c.nodes[0], c.connect("a")
	var keys atomic.Uint64
	n.refuseWith(func(f *event.Frame) wire.Outcome {
		if f.Key && f.Seq > 1 {
			keys.Add(1)
		}
		return wire.Outcome{}
	})
	for marks := range uint64(3) {
		n.marks.Store(marks)
		polls := n.polls.Load()
		eventually(t, "the node to learn of the mark", func() bool { return n.polls.Load() > polls+1 })
		for value := range int64(4) {
			save(t, p, value)
		}
		if keys.Load() != marks {
			t.Fatalf("%d marks have led to %d key frames", marks, keys.Load())
		}
	}
}
