package node

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A node of the fifth release has every shard stop judging while it dates a change of rules. This one stops for none:
// it says how far it has come, and ends any hold that an earlier leader has left.

// releaseAfter is how long a hold waits for its change.
const releaseAfter = 3 * time.Second

var (
	holdCall  = shardCall[entry.Hold, int64]{"hold", quickWait}
	fenceCall = shardCall[versions, news]{"fence", newsWait}
)

func (h *held) tellFloor(context.Context, entry.Hold) (int64, error) { return h.Machine.Floor(), nil }

// watchHolds ends each hold whose change does not come.
func (h *held) watchHolds(ctx context.Context) {
	var seen entry.Release
	for since := time.Now(); ctxtime.Sleep(ctx, tendEvery); {
		if hold := h.Machine.Holding(); hold == 0 || hold != seen {
			seen, since = hold, time.Now()
		}
		if time.Since(since) >= releaseAfter {
			_, _ = h.commitControl(ctx, func(b *entry.Builder) { b.Release(seen) }) // It is tried until the hold has ended.
		}
	}
}
