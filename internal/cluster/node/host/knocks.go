package host

import (
	"context"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// knockFor is how long a refusal holds its sender up: the second after which that is told to resend, and one for the resend.
const knockFor = 2 * time.Second

// turnedAway holds the earliest event of each process that has lately been refused or held up.
type turnedAway struct {
	mu sync.Mutex
	of map[string]knock
}

type knock struct {
	shard.Next
	at time.Duration
}

func (t *turnedAway) note(process string, offered shard.Next, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of == nil {
		t.of = map[string]knock{}
	}
	if earliest, noted := t.of[process]; !noted || offered.Seq <= earliest.Seq {
		t.of[process] = knock{offered, now}
	}
}

func (t *turnedAway) recent(now time.Duration) map[string]shard.Next {
	t.mu.Lock()
	defer t.mu.Unlock()
	refused := map[string]shard.Next{}
	for process, k := range t.of {
		if refused[process] = k.Next; now-k.at >= knockFor {
			delete(t.of, process)
		}
	}
	return refused
}

// reportKnocks tells the shard that the processes which this node refuses are alive.
func (g *Group) reportKnocks(ctx context.Context) {
	for ctxtime.Sleep(ctx, tickEvery) {
		if !g.Machine.Crowded() {
			g.barredAt.Store(0)
		}
		refused := g.turnedAway.recent(g.now())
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
