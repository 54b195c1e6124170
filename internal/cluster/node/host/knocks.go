package host

import (
	"context"
	"sync"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// turnedAway holds the earliest event of each process that the disk budget has lately refused.
type turnedAway struct {
	mu sync.Mutex
	of map[string]shard.Next
}

func (t *turnedAway) note(f *event.Frame) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of == nil {
		t.of = map[string]shard.Next{}
	}
	if earliest, noted := t.of[f.Process]; !noted || f.Seq < earliest.Seq {
		t.of[f.Process] = shard.Next{Incarnation: f.Incarnation, Seq: f.Seq}
	}
}

func (t *turnedAway) take() (refused map[string]shard.Next) {
	t.mu.Lock()
	defer t.mu.Unlock()
	refused, t.of = t.of, nil
	return refused
}

// reportKnocks tells the shard that the processes which this node refuses are alive.
func (g *Group) reportKnocks(ctx context.Context) {
	for ctxtime.Sleep(ctx, tickEvery) {
		refused := g.turnedAway.take()
		if len(refused) == 0 {
			continue
		}
		if knocks := g.Machine.Knocks(refused); len(knocks) > 0 {
			// If this is lost, the senders knock again.
			_ = g.Replica.Propose(g.Build(func(b *entry.Builder) {
				for _, k := range knocks {
					b.Knock(k)
				}
			}))
		}
	}
}
