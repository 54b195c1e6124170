package node

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// busyRate is the events a second below which no shard is worth moving.
	busyRate = 1000
	// recountEvery is the longest pause after a count that failed.
	recountEvery = time.Second
)

var countCall = shardCall[none, uint64]{"count", quickWait}

func (h *held) count(context.Context, none) (uint64, error) { return h.Machine.Usage().Events, nil }

// tally is what each shard had saved at one moment.
type tally struct {
	at     time.Time
	events []uint64
}

func (t tally) ratesSince(earlier tally) (rates []float64) {
	for shard, events := range t.events {
		rates = append(rates, math.Round((float64(events)-float64(earlier.events[shard]))/t.at.Sub(earlier.at).Seconds()))
	}
	return rates
}

// balance measures each shard's rate of events, and parts busy shards that share
// a node. It moves nothing while any member or shard is out of touch.
func (n *Node) balance(ctx context.Context) {
	for before, ok := n.awaitTally(ctx); ok && ctxtime.Sleep(ctx, n.cfg.Rebalance); {
		now, counted := n.awaitTally(ctx)
		if !counted {
			return
		}
		v, rates := n.view.Load(), now.ratesSince(before)
		if next := v.roster.Balance(rates); next != v.roster && slices.Max(rates) >= busyRate {
			n.cfg.Log.Info("moving replicas to even out the load", "events_per_second", rates)
			n.propose(ctx, v, next)
		}
		before = now
	}
}

// awaitTally counts as soon as all is well. It reports false if ctx ends first.
func (n *Node) awaitTally(ctx context.Context) (tally, bool) {
	for {
		if events := n.countEvents(ctx); events != nil {
			return tally{time.Now(), events}, true
		}
		if !ctxtime.Sleep(ctx, min(recountEvery, n.cfg.Rebalance)) {
			return tally{}, false
		}
	}
}

// countEvents returns what each shard has saved, or nil unless all is well.
func (n *Node) countEvents(ctx context.Context) (counts []uint64) {
	v := n.view.Load()
	if slices.ContainsFunc(n.members(ctx, v), func(m api.NodeStatus) bool { return !m.Up || m.Detail != "" }) {
		return nil
	}
	for shard := range v.held {
		count, err := countCall.ask(ctx, n, shard, false)
		if err != nil {
			return nil
		}
		counts = append(counts, count)
	}
	return counts
}
