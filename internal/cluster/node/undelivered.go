package node

import (
	"context"
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

// A shard keeps the verdicts that alerting has yet to read, for as long as it has room. What alerting has read is
// in the episodes that it saves with its cursor, in the control shard's store. So a leader keeps asking for that cursor.

const askDeliveredEvery = time.Second

var deliveredCall = shardCall[int, uint64]{"delivered", quickWait}

// firstUndelivered is for entry.Tick. A leader that has yet to hear of any delivery keeps all.
func (h *held) firstUndelivered() uint64 {
	if !h.n.cfg.Alerts.HasReceivers() {
		return 0
	}
	return h.delivered.Load() + 1
}

func (h *held) surveyDeliveries(ctx context.Context) {
	for again := h.n.cfg.Alerts.HasReceivers(); again; again = ctxtime.Sleep(ctx, askDeliveredEvery) {
		if ordinal, err := deliveredCall.through(h)(ctx, controlShard, h.shard); err == nil {
			h.delivered.Store(ordinal)
		}
	}
}

// tellDelivered returns the last of a shard's verdicts that every receiver's saved state has taken in.
func (h *held) tellDelivered(ctx context.Context, shard int) (uint64, error) {
	least := int64(math.MaxInt64)
	for _, cursor := range h.n.cfg.Alerts.SavedCursors(h.Machine.Get) {
		ordinals, err := h.n.readers.ParseCursor(ctx, cursor)
		if err != nil || shard >= len(ordinals) {
			return 0, errNotServing
		}
		least = min(least, max(ordinals[shard], 0))
	}
	return uint64(least), nil
}
