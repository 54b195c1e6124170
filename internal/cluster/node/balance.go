package node

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// busyRate is the events a second below which no shard is worth moving.
	busyRate = 1000
	// recountEvery is the longest pause after a count that failed.
	recountEvery = time.Second
	// A shard is strained if it is applying entries for this share of strainSample.
	strainedFrom, strainSample = 0.5, time.Second
)

var (
	countCall  = shardCall[none, uint64]{"count", quickWait}
	strainCall = shardCall[none, strain]{"strain", slowWait}
)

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
// a node, or splits one. It gives a member that was down or full its share. It moves nothing while any member or shard is out of touch.
func (n *Node) balance(ctx context.Context) {
	for before, ok := n.awaitTally(ctx); ok && ctxtime.Sleep(ctx, n.cfg.Rebalance); {
		now, counted := n.awaitTally(ctx)
		if !counted {
			return
		}
		v, room := n.view.Load(), n.room(ctx)
		if next := v.roster.Even(room); next != v.roster && n.mayMove(ctx, next) {
			n.cfg.Log.Info("moving replicas to a node that was passed over")
			n.propose(ctx, v, next)
			before = now
			continue
		}
		if len(before.events) != len(v.roster.Shards) || v.roster.Moving() > 0 {
			before = now
			continue
		}
		rates := now.ratesSince(before)
		if next := v.roster.Balance(rates, room); next != v.roster && slices.Max(rates) >= busyRate {
			if n.mayMove(ctx, next) {
				n.cfg.Log.Info("moving replicas to even out the load", "events_per_second", rates)
				n.propose(ctx, v, next)
			}
		} else if shard, found := v.roster.TooLarge(rates); found && n.strains(ctx, v, shard) {
			n.cfg.Log.Info("splitting a busy shard", "shard", shard, "events_per_second", rates)
			n.propose(ctx, v, v.roster.Divide(v.layout.Cut(shard, 0.5)))
		}
		before = now
	}
}

// mayMove reports whether moves that nobody has ordered fit their volumes.
func (n *Node) mayMove(ctx context.Context, next *placement.Roster) bool {
	fits, err := n.affords(ctx, next)
	if !fits && err == nil {
		n.cfg.Log.Info("not moving replicas, since a volume has no room for another")
	}
	return fits
}

// strains reports whether a shard is both large and busy enough to be split.
func (n *Node) strains(ctx context.Context, v *view, shard int) bool {
	s, err := strainCall.ask(ctx, n, shard, false)
	return err == nil && s.Busy >= strainedFrom && v.layout.WorthSplitting(s.Processes)
}

// strain is the share of the time in which a replica applies entries, and how many processes live in it.
type strain struct {
	Busy      float64
	Processes int
}

func (h *held) strain(ctx context.Context, _ none) (strain, error) {
	began, before := time.Now(), h.Replica.Busy()
	if err := ctxtime.Wait(ctx, strainSample); err != nil {
		return strain{}, err
	}
	busy := float64(h.Replica.Busy()-before) / float64(time.Since(began))
	own, err := h.running(ctx, false)
	return strain{busy, len(own)}, err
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
