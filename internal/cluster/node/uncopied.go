package node

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
)

// A shard keeps what another has yet to copy for as long as it has room, or that one might never know what it has
// missed. So a leader keeps asking the others how far they are, and says so in its ticks.

// The others are asked at each step of expiry, within these bounds.
const quickestSurvey, slowestSurvey = 250 * time.Millisecond, 5 * time.Second

var uncopiedCall = shardCall[int, time.Duration]{"uncopied", quickWait}

// uncopied is for entry.Tick.
func (h *held) uncopied() time.Duration {
	switch at := h.copied.Load(); {
	case len(h.n.view.Load().roster.Shards) == 1:
		return 0
	case at == 0:
		return math.MaxInt64
	default:
		return time.Duration(socktime.Now() - at)
	}
}

func (h *held) surveyCopies(ctx context.Context) {
	every := min(max(cmp.Or(h.n.cfg.Retain, math.MaxInt64)/16, quickestSurvey), slowestSurvey)
	known, age, warned := map[int]int64{}, time.Duration(0), false
	for again := true; again; again = ctxtime.Sleep(ctx, every) {
		layout, began := h.n.view.Load().layout, socktime.Now()
		upTo := inParallel(layout.Shards, func(shard int) int64 {
			if shard == h.shard || !slices.Contains(layout.Sources(shard), h.shard) {
				return began
			}
			ago, err := uncopiedCall.through(h)(ctx, shard, h.shard)
			if err != nil {
				return known[shard]
			}
			// The replica that it copied from may have been a little behind.
			return began - int64(ago+2*outpacedAfter)
		})
		for shard, at := range upTo {
			known[shard] = at
		}
		h.copied.Store(slices.Min(upTo))
		was, behind := age, h.uncopied()
		if age = h.Machine.Usage().Age; age < was && behind > max(age, slowestSurvey) && !warned {
			h.log.Warn("the disk budget has expired history that another shard may have yet to copy; violations across the two in that time may get no verdict",
				"other", slices.Index(upTo, slices.Min(upTo)), "kept", age)
			warned = true
		}
		warned = warned && behind > age
	}
}

// tellUncopied is answered only by the leader, since no other copies.
func (h *held) tellUncopied(_ context.Context, home int) (time.Duration, error) {
	if ago, ever := h.importer.Uncopied(home); ever && h.Leads() {
		return ago, nil
	}
	return 0, errNotServing
}
