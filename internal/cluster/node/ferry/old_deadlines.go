package ferry

import (
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A shard keeps the deadlines for another's processes in its state until their home has committed those that are news.
// So none is lost with a leader, and no relay need be copied for them.

// About so many go in one call, and at most so many in one entry.
const deadlinesPerCall, deadlinesPerEntry = 16384, 1024

// addDeadline parts none of one stream's, since they are dropped together.
func (r *Rumours) addDeadline(d track.Deadline) {
	if n := len(r.Deadlines); n < deadlinesPerCall || r.Deadlines[n-1].Sent.Stream == d.Sent.Stream {
		r.Deadlines = append(r.Deadlines, d)
	}
}

// impose commits those of the deadlines that are news.
func impose(ctx context.Context, home *host.Group, deadlines []track.Deadline) error {
	return commitAll(ctx, home, home.Machine.NewDeadlines(deadlines), func(b *entry.Builder, d track.Deadline) {
		b.Deadline(entry.Deadline{Sent: d.Sent, By: d.By, Until: d.Until, Lead: d.Lead})
	})
}

// noteDelivered has the shard that sent the deadlines drop them.
func noteDelivered(ctx context.Context, g *host.Group, deadlines []track.Deadline) error {
	var delivered []entry.Delivered
	for i, d := range deadlines {
		if i == 0 || d.Sent.Stream != deadlines[i-1].Sent.Stream {
			delivered = append(delivered, entry.Delivered{Stream: d.Sent.Stream})
		}
		last := &delivered[len(delivered)-1]
		last.Serial = max(last.Serial, d.Serial)
	}
	return commitAll(ctx, g, delivered, (*entry.Builder).Delivered)
}

func commitAll[Item any](ctx context.Context, g *host.Group, items []Item, add func(*entry.Builder, Item)) error {
	for some := range slices.Chunk(items, deadlinesPerEntry) {
		data := g.Build(func(b *entry.Builder) {
			for _, item := range some {
				add(b, item)
			}
		})
		if err := g.Commit(ctx, data, func(*shard.Outcome) {}); err != nil {
			return err
		}
	}
	return nil
}
