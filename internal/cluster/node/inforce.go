package node

import (
	"context"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/cluster/node/reading"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// The newest rules may be pending. What is shown of the present, or of an old verdict, goes by the rules of that time.

// outgoneOf returns the means to read the version that stays in force while the newest is pending.
// It may be large, so that is done once, and only if somebody asks.
func outgoneOf(newest shard.Rules) func() (*rules.Set, api.RulesVersion) {
	return sync.OnceValues(func() (*rules.Set, api.RulesVersion) {
		if p, pending := newest.Outgone(); pending {
			if set, err := rules.ParseSaved(p.Source); err == nil {
				return set, versionOf(p.Rules)
			}
		}
		return newest.Set, versionOf(newest.Rules)
	})
}

// pending reports whether the view's newest rules have yet to apply.
func (n *Node) pending(v *view) bool { return v.rules.Pending && n.now() < v.rules.From }

// RulesInForce implements api.Backend.
func (n *Node) RulesInForce() (*rules.Set, api.RulesVersion) {
	v := n.view.Load()
	if n.pending(v) {
		return v.outgone()
	}
	return v.rules.Set, versionOf(v.rules.Rules)
}

var sinceCall = shardCall[uint64, int64]{"since", surveyWait}

// since returns the time from which the shard applies a version, once it has taken that.
func (h *held) since(ctx context.Context, version uint64) (int64, error) {
	if err := h.catchUp(ctx); err != nil {
		return 0, err
	}
	taken := h.Machine.Rules()
	if since, has := taken.SinceOf(version); has {
		return since, nil
	}
	return 0, errNotServing
}

// ShardTimes implements api.Backend.
func (n *Node) ShardTimes(ctx context.Context, version uint64) []api.ShardTime {
	ctx, cancel := n.briefly(ctx, surveyWait)
	defer cancel()
	return slices.Concat(inParallel(len(n.view.Load().held), func(shard int) []api.ShardTime {
		if since, err := sinceCall.ask(ctx, n, shard, version); err == nil {
			return []api.ShardTime{{Shard: shard, From: api.Time(since)}}
		}
		return nil
	})...)
}

var delaysCall = shardCall[none, shard.Delays]{"delays", quickWait}

func (h *held) delays(context.Context, none) (shard.Delays, error) {
	taken := h.Machine.Rules()
	return taken.Delays(), nil
}

// RulesAt implements explain.Source.
func (n *Node) RulesAt(ctx context.Context, cursor string, time int64) (*rules.Set, error) {
	if _, err := n.readers.ParseCursor(ctx, cursor); err != nil {
		return nil, err
	}
	delays, err := delaysCall.insist(ctx, n, reading.ShardIn(cursor), false)
	if err != nil {
		return nil, err
	}
	newest := n.view.Load().rules
	applied := rulesAt(&newest, time, delays)
	if applied == nil || len(delays) == 0 {
		return applied, nil
	}
	// A shard of the fifth release that took a change late still judged the rules that it adds from its date.
	set := *applied
	if stated := rulesAt(&newest, time, nil); stated != nil {
		set.Rules = slices.Concat(set.Rules, slices.DeleteFunc(slices.Clone(stated.Rules), func(r rules.Rule) bool {
			return slices.ContainsFunc(applied.Rules, func(old rules.Rule) bool { return old.Name == r.Name })
		}))
	}
	return &set, nil
}

func rulesAt(newest *shard.Rules, time int64, delays shard.Delays) (set *rules.Set) {
	if p, kept := newest.Delayed(time, delays); kept && p.Version == newest.Version {
		set = newest.Set
	} else if kept {
		set, _ = rules.ParseSaved(p.Terms()) // It is then as good as lost.
	}
	return set
}

func (n *Node) describeRules(status *api.Status) {
	set, inForce := n.RulesInForce()
	status.Rules, status.Epsilon = inForce, api.Duration(set.Epsilon)
	if _, newest := n.Rules(); newest.Version > inForce.Version {
		status.PendingRules = &newest
	}
}
