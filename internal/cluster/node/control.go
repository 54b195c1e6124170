package node

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A change of rules is decided once, by one entry of the control shard: its size, its date, and
// whether it replaces a pending one. Before that entry the other shards say what members they
// have, and then stop judging and say how far they have come. None can refuse the outcome.

const (
	// controlShard is where changes to the rules and the roster are committed.
	controlShard = 0
	// surveyWait is how long a change waits for each other shard to describe itself, and again to stop judging.
	surveyWait = time.Second
	// spreadWait is how long it then waits for each to take it.
	spreadWait = 2 * time.Second
)

var (
	rulesCall  = shardCall[rulesChange, api.RulesVersion]{"rules", api.QuorumTimeout}
	surveyCall = shardCall[[]string, survey]{"survey", surveyWait}
	holdCall   = shardCall[entry.Hold, int64]{"hold", surveyWait}
	spreadCall = shardCall[news, none]{"spread", spreadWait}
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

var errRulesTooLarge = api.Errorf(api.CodeTooLarge, "even compressed, the rules are over the limit of %d bytes", replica.MaxEntryBytes)

// firstRules returns the version of the rules that seeds a cluster.
func firstRules(seed *rules.Set, shards int) entry.Rules {
	return entry.Rules{Version: 1, Source: seed.Marshal(), Placement: placement.NewPlan(seed, shards).Marshal()}
}

// checkFits refuses rules that no entry has room for.
func checkFits(r entry.Rules) error {
	var b entry.Builder
	if b.Rules(r); b.Len() > replica.MaxEntryBytes-1<<10 {
		return errRulesTooLarge
	}
	return nil
}

type rulesChange struct {
	Source    []byte
	From      int64
	IfVersion uint64
	// Request and KeepFrom are as in entry.Decision.
	Request, KeepFrom uint64
	// Reached lists the other shards that have answered.
	Reached []int
}

// ApplyRules implements api.Backend. A shard that has no quorum takes the change when it next has one.
func (n *Node) ApplyRules(ctx context.Context, set *rules.Set, from int64, ifVersion uint64) (api.RulesVersion, error) {
	if _, err := n.routable(ctx); err != nil {
		return api.RulesVersion{}, err
	}
	change := rulesChange{Source: set.Marshal(), From: from, IfVersion: ifVersion, Request: rand.Uint64() | 1, KeepFrom: math.MaxUint64}
	var members []string
	for shard, s := range n.surveyShards(ctx, set) {
		members, change.KeepFrom = append(members, s.Members...), min(change.KeepFrom, s.Version+1)
		if s.Version > 0 && shard != controlShard {
			change.Reached = append(change.Reached, shard)
		}
	}
	if err := set.CheckSize(members); err != nil {
		return api.RulesVersion{}, api.Errorf(api.CodeBadInput, "%v", err)
	}
	made, err := rulesCall.insist(ctx, n, controlShard, change)
	if err == nil && n.view.Load().rules.Version < made.Version {
		_ = n.SyncRules(ctx) // Gossip makes up for a failure.
	}
	return made, err
}

// survey is what a change of rules must know of a shard. It is zero for one that did not answer.
type survey struct {
	Version uint64
	// Members lists those of its own processes that the patterns match.
	Members []string
	// Floor is as its replica has it, which is Sound if it is in touch with a quorum.
	Floor int64
	Sound bool
}

func (n *Node) surveyShards(ctx context.Context, set *rules.Set) []survey {
	var patterns []string
	for _, r := range set.Rules {
		if r.Over == rules.Pairs {
			patterns = append(patterns, r.Patterns...)
		}
	}
	patterns = slices.Compact(slices.Sorted(slices.Values(patterns)))
	ctx, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	return inParallel(len(n.view.Load().held), func(shard int) survey {
		s, _ := surveyCall.ask(ctx, n, shard, patterns)
		return s
	})
}

// survey needs no quorum.
func (h *held) survey(_ context.Context, patterns []string) (survey, error) {
	s, group := survey{Version: h.Machine.Rules().Version, Floor: h.Machine.Floor(), Sound: h.sound()}, rules.Rule{Over: rules.Pairs, Patterns: patterns}
	if len(patterns) > 0 {
		s.Members = slices.DeleteFunc(h.Machine.Running(), func(process string) bool { return !group.Includes(process) || !h.homes(process) })
	}
	return s, nil
}

func (h *held) changeRules(ctx context.Context, change rulesChange) (api.RulesVersion, error) {
	for {
		if err := h.Barrier(ctx); err != nil {
			return api.RulesVersion{}, err
		}
		// After a restore, another shard may have had newer rules.
		partial, err := h.n.checkRoll(ctx)
		if err != nil {
			return api.RulesVersion{}, err
		}
		if err := h.catchUpWithRules(ctx); err != nil {
			return api.RulesVersion{}, err
		}
		current := h.Machine.Rules()
		if made, done := current.MadeBy(change.Request); done {
			h.report()
			version := versionOf(made)
			version.Unreached = h.n.spread(ctx, change.Reached)
			return version, nil
		}
		if change.IfVersion != 0 && change.IfVersion != current.Version {
			return api.RulesVersion{}, api.Errorf(api.CodeConflict, "the rules are at version %d, not %d", current.Version, change.IfVersion)
		}
		next := entry.Rules{Version: current.Version + 1, Source: change.Source, From: change.From, Placement: current.Placement}
		if partial && change.From > h.n.now() {
			return api.RulesVersion{}, api.Errorf(api.CodeBadInput, "a shard has yet to answer since the restore, and may have other rules, so this change cannot be postponed: apply it without a date")
		}
		if partial {
			next.Version, next.Leap = next.Version+unheardVersions, unheardVersions
		}
		next.Request, next.KeepFrom = change.Request, max(change.KeepFrom, current.KeepFrom)
		if err := checkFits(next); err != nil {
			return api.RulesVersion{}, err
		}
		floor, still := h.n.holdShards(ctx, &change, next.Version)
		if !still {
			continue
		}
		h.n.date(&next, current, floor)
		if _, err := h.commitControl(ctx, func(b *entry.Builder) { b.Rules(next) }); err != nil {
			return api.RulesVersion{}, err
		}
	}
}

// date proposes when a version applies, given how far the other shards have decided.
func (n *Node) date(next *entry.Rules, current shard.Rules, floor int64) {
	now := n.now()
	next.Pending, next.From, next.Floor = next.From > now && next.From >= floor, max(next.From, floor), floor
	if _, pending := current.Outgone(); pending && now < current.From && current.From >= floor {
		next.Replaces, next.Outgoing = true, current.Outgoing
	} else {
		next.Outgoing = n.clockLimits(current)
	}
}

// holdShards stops the other shards' judging until they have a version, and returns the end of all that they
// have decided. It reports whether all stand still. Those that answer are added to the ones reached.
func (n *Node) holdShards(ctx context.Context, change *rulesChange, version uint64) (floor int64, still bool) {
	floor, still = math.MinInt64, true
	for shard, s := range inParallel(len(n.view.Load().held), func(shard int) survey { return n.holdShard(ctx, shard, version) }) {
		if s.Version == 0 {
			continue
		}
		if floor, still = max(floor, s.Floor), still && !s.Sound; !slices.Contains(change.Reached, shard) {
			change.Reached = append(change.Reached, shard)
		}
	}
	return floor, still
}

// holdShard describes a shard that it has tried to stop, as Sound if it goes on all the same. One without a quorum decides nothing anyway.
func (n *Node) holdShard(ctx context.Context, shard int, version uint64) survey {
	if shard == controlShard {
		return survey{}
	}
	holding, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	if floor, err := holdCall.insist(holding, n, shard, entry.Hold(version)); err == nil {
		return survey{Version: version, Floor: floor}
	}
	asking, cancel := context.WithTimeout(ctx, surveyWait/2)
	defer cancel()
	s, _ := surveyCall.ask(asking, n, shard, nil)
	return s
}

// holdJudging returns the shard's floor once the hold is committed.
func (h *held) holdJudging(ctx context.Context, until entry.Hold) (int64, error) {
	err := h.Commit(ctx, h.Build(func(b *entry.Builder) { b.Hold(until) }), func(*shard.Outcome) {})
	return h.Machine.Floor(), err
}

// spread gives the node's rules to the shards, and waits a while for them to be taken.
// It returns all the shards that were not seen to, beside the control shard.
func (n *Node) spread(ctx context.Context, shards []int) (unreached []int) {
	patience := spreadWait
	if deadline, limited := ctx.Deadline(); limited {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	fresh := newsOf(n.view.Load().rules)
	failures := inParallel(len(shards), func(i int) error {
		_, err := spreadCall.insist(ctx, n, shards[i], fresh)
		return err // Its leader keeps trying.
	})
	for shard := range n.view.Load().held {
		if i := slices.Index(shards, shard); shard != controlShard && (i < 0 || failures[i] != nil) {
			unreached = append(unreached, shard)
		}
	}
	return unreached
}

func (h *held) takeRules(ctx context.Context, fresh news) (none, error) {
	h.n.learn(fresh)
	return false, h.catchUpWithRules(ctx)
}
