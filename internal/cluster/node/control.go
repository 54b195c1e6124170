package node

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const (
	// controlShard is where changes to the rules and the roster are committed.
	controlShard = 0
	// spreadWait is how long a rule change waits for each other shard to take it.
	spreadWait = 2 * time.Second
)

var (
	rulesCall  = shardCall[rulesChange, entry.Rules]{"rules", api.QuorumTimeout}
	spreadCall = shardCall[entry.Rules, int64]{"spread", spreadWait}
)

// refresh takes the newest roster and rules from another node of the control shard.
func (n *Node) refresh(ctx context.Context) {
	for _, p := range n.replicasOf(controlShard) {
		if p == nil {
			continue
		}
		if fresh, err := n.fetchNews(ctx, p.address); err == nil {
			n.learn(fresh)
			return
		}
	}
}

// Rules implements api.Backend.
func (n *Node) Rules() (*rules.Set, api.RulesVersion) {
	inForce := n.view.Load().rules
	return inForce.Set, api.RulesVersion{Version: inForce.Version, From: api.Time(inForce.From)}
}

var errRulesTooLarge = api.Errorf(api.CodeTooLarge, "even compressed, the rules are over the limit of %d bytes", replica.MaxEntryBytes)

// firstRules returns the version of the rules that seeds a cluster.
func firstRules(seed *rules.Set, shards int) entry.Rules {
	return entry.Rules{Version: 1, Source: seed.Marshal(), Placement: placement.NewPlan(seed, shards).Marshal()}
}

type rulesChange struct {
	Source    []byte
	From      int64
	IfVersion uint64
}

// ApplyRules implements api.Backend. The change is made, for good, by one entry
// of the control shard. A shard that has no quorum takes it when it next has one.
func (n *Node) ApplyRules(ctx context.Context, set *rules.Set, from int64, ifVersion uint64) (api.RulesVersion, error) {
	v, err := n.routable(ctx)
	if err != nil {
		return api.RulesVersion{}, err
	}
	next, err := rulesCall.insist(ctx, n, controlShard, rulesChange{set.Marshal(), from, ifVersion})
	if err != nil {
		return api.RulesVersion{}, err
	}
	n.learn(news{Rules: next, parsed: set})
	ctx, cancel := context.WithTimeout(ctx, spreadWait)
	defer cancel()
	starts := inParallel(v.layout.Shards, func(shard int) int64 {
		start, _ := spreadCall.insist(ctx, n, shard, next) // Its leader keeps trying.
		return max(start, next.From)
	})
	return api.RulesVersion{Version: next.Version, From: api.Time(slices.Max(starts))}, nil
}

func (h *held) changeRules(ctx context.Context, change rulesChange) (entry.Rules, error) {
	for {
		if err := h.Barrier(ctx); err != nil {
			return entry.Rules{}, err
		}
		current := h.Machine.Rules()
		if change.IfVersion != 0 && change.IfVersion != current.Version {
			return entry.Rules{}, api.Errorf(api.CodeConflict, "the rules are at version %d, not %d", current.Version, change.IfVersion)
		}
		next := entry.Rules{Version: current.Version + 1, Source: change.Source, From: change.From, Placement: current.Placement}
		next.Outgoing = h.n.clockLimits(current)
		won, err := h.commitControl(ctx, func(b *entry.Builder) { b.Rules(next) })
		if now := h.Machine.Rules(); now.Version == next.Version && bytes.Equal(now.Source, next.Source) {
			return now.Rules, nil
		}
		if errors.Is(err, replica.ErrTooLarge) {
			return entry.Rules{}, errRulesTooLarge
		}
		if won || err != nil {
			return next, err
		}
	}
}

// takeRules returns the time from which the shard applies the rules.
func (h *held) takeRules(ctx context.Context, next entry.Rules) (from int64, err error) {
	h.n.learn(news{Rules: next})
	if h.Machine.Rules().Version < next.Version {
		_, err = h.commitControl(ctx, func(b *entry.Builder) { b.Rules(next) })
	}
	return h.Machine.Rules().From, err
}
