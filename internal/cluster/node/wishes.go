package node

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
)

const (
	// wishEvery is how often a busy replica asks the others what flush interval they wish for.
	wishEvery = 100 * time.Millisecond
	// Among several shards, a flush has flushBeats of the host's beats. A verdict waits for up to three.
	// A backlog has the longest, since its verdicts are late anyway.
	flushBeats, longestBeat = 5, 8 * time.Millisecond
)

var wishCall = shardCall[none, time.Duration]{"wish", quickWait}

// Wish implements ingest.Replicated.
func (s sink) Wish(own time.Duration) (others time.Duration) {
	for _, h := range s.n.view.Load().held {
		if h != nil {
			h.ownWish.Store(int64(own))
			others = max(others, time.Duration(h.othersWish.Load()))
		}
	}
	return others
}

func (h *held) gatherWishes(ctx context.Context) {
	for ctxtime.Sleep(ctx, wishEvery) {
		var longest time.Duration
		for _, p := range h.n.replicasOf(h.shard) {
			if p != nil && h.ownWish.Load() != 0 && p.link.State().Lively {
				out, _ := wishCall.askAt(ctx, h.n, p, addressed[none]{Shard: h.shard}) // No answer is no wish.
				longest = max(longest, out.Reply)
			}
		}
		h.othersWish.Store(int64(longest))
		switch {
		case h.late.Crowded(socktime.Now()):
			h.SetBeat(longestBeat)
		case len(h.n.view.Load().held) > 1:
			h.SetBeat(min(max(longest, time.Duration(h.ownWish.Load()))/flushBeats, longestBeat))
		default:
			h.SetBeat(0)
		}
	}
}

func (h *held) wish(context.Context, none) (time.Duration, error) {
	if h.slow() || h.last.Load() {
		// No verdict needs it, and all would wait for its flush.
		return 0, nil
	}
	return time.Duration(h.ownWish.Load()), nil
}
