package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A change of rules is decided once, by one entry of the control shard: its size, its date, and
// whether it replaces a pending one. Before that entry the other shards say what members they
// have, and how far they have judged. They go on judging, so each applies it from that date or a little later.

const (
	// controlShard is where changes to the rules and the roster are committed.
	controlShard = 0
	// surveyWait is how long a change waits for each other shard to describe itself.
	surveyWait = time.Second
	// spreadWait is how long it then waits for each to take it.
	spreadWait = 2 * time.Second
)

var (
	rulesCall  = shardCall[rulesChange, api.RulesVersion]{"rules", api.QuorumTimeout}
	surveyCall = shardCall[surveyQuery, survey]{"survey", surveyWait}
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
func checkFits(versions ...entry.Rules) error {
	var b entry.Builder
	if addRules(&b, versions); b.Len() > replica.MaxEntryBytes-1<<10 {
		return errRulesTooLarge
	}
	return nil
}

func addRules(b *entry.Builder, versions []entry.Rules) {
	for _, r := range versions {
		b.Rules(r)
	}
}

type rulesChange struct {
	Source []byte
	// Meanwhile is set if Source has another set's pending change.
	Meanwhile *interim
	From      int64
	IfVersion uint64
	// Request and KeepFrom are as in entry.Decision.
	Request, KeepFrom uint64
	// Wide says of each rule whether it is over all, and Forgotten is as in survey.
	Wide      map[string]bool
	Forgotten []string
	// Floor is how far the shards had judged. Historical says that each has answered so, as in survey.
	Floor      int64
	Historical bool
	// Of the Shards, the answer waits for the Held. The fifth release also stops their judging.
	Shards int
	Held   []int
}

// ApplyRules implements api.Backend.
func (n *Node) ApplyRules(ctx context.Context, set *rules.Set, from int64, ifVersion uint64, without ...int) (api.RulesVersion, error) {
	change, err := n.planChange(ctx, set, without)
	if err != nil {
		return api.RulesVersion{}, err
	}
	change.From, change.IfVersion = from, ifVersion
	return n.makeChange(ctx, change)
}

func (n *Node) makeChange(ctx context.Context, change rulesChange) (api.RulesVersion, error) {
	made, err := rulesCall.insist(ctx, n, controlShard, change)
	if err == nil && n.view.Load().rules.Version < made.Version {
		_ = n.SyncRules(ctx) // Gossip makes up for a failure.
	}
	return made, err
}

// CheckRules implements api.Backend.
func (n *Node) CheckRules(ctx context.Context, set *rules.Set, without ...int) error {
	ctx, cancel := context.WithTimeout(ctx, api.QuorumTimeout)
	defer cancel()
	change, err := n.planChange(ctx, set, without)
	if err != nil {
		return err
	}
	current := n.view.Load().rules
	return cmp.Or(checkKinds(current, change.Wide, change.Forgotten), checkFits(entry.Rules{Source: change.Source, Placement: current.Placement}))
}

// planChange asks the shards what the control shard must know of them.
func (n *Node) planChange(ctx context.Context, set *rules.Set, without []int) (rulesChange, error) {
	if _, err := n.routable(ctx); err != nil {
		return rulesChange{}, err
	}
	// Once the cluster has such rules, all its nodes have read them.
	current, _ := n.Rules()
	if set.NeedsSixthRelease() && (current == nil || !current.NeedsSixthRelease()) {
		if err := n.checkUpgraded(ctx, "sets of rules, labels or annotations"); err != nil {
			return rulesChange{}, err
		}
	}
	change := rulesChange{
		Source: set.Marshal(), Request: max(rand.Uint64(), 1), KeepFrom: math.MaxUint64,
		Wide: (&shard.Rules{Set: set}).Wide(), Floor: math.MinInt64, Held: []int{controlShard},
	}
	surveys := n.surveyShards(ctx, set)
	change.Shards, change.Historical = len(surveys), !slices.ContainsFunc(surveys, func(s survey) bool { return !s.Historical })
	if slices.ContainsFunc(without, func(shard int) bool { return shard <= controlShard || shard >= len(surveys) }) {
		return change, api.Errorf(api.CodeBadInput, "only a shard above 0 and below %d can be left out", len(surveys))
	}
	var members []string
	for shard, s := range surveys {
		members, change.KeepFrom = append(members, s.Members...), min(change.KeepFrom, s.Version+1)
		change.Forgotten = append(change.Forgotten, s.Forgotten...)
		if s.Version > 0 {
			change.Floor = max(change.Floor, s.Floor)
		}
		switch {
		case shard == controlShard:
		case s.Ready:
			change.Held = append(change.Held, shard)
		case !slices.Contains(without, shard):
			return change, &api.Error{Code: api.CodeNoQuorum, Outcome: api.Refused, Message: fmt.Sprintf(
				"shard %d is out of reach, and could go on judging by the old rules; try again when it is back, or if it is lost, "+
					"leave it out with --without-shard %[1]d (over HTTP, without_shard=%[1]d)", shard)}
		}
	}
	if err := set.CheckSize(members, current); err != nil {
		return change, api.Errorf(api.CodeBadInput, "%v", err)
	}
	return change, nil
}

// surveyQuery has the patterns of the new rules over pairs, and the names of all.
type surveyQuery struct{ Patterns, Names []string }

// survey is what a change of rules must know of a shard. It is zero for one that did not answer.
type survey struct {
	Version uint64
	// Members lists those of its own processes that the patterns match.
	Members []string
	// Forgotten lists the names that still have verdicts, though it keeps no version that had them.
	Forgotten []string
	// Floor is as its replica has it, which is Ready if it is in touch with a quorum.
	Floor int64
	Ready bool
	// Historical says that it has no live sender: only histories, or no events at all.
	Historical bool
}

func (n *Node) surveyShards(ctx context.Context, set *rules.Set) []survey {
	var patterns, names []string
	for _, r := range set.Rules {
		if names = append(names, r.Name); r.Over == rules.Pairs {
			patterns = append(patterns, r.Patterns...)
		}
	}
	patterns = slices.Compact(slices.Sorted(slices.Values(patterns)))
	ctx, cancel := n.briefly(ctx, surveyWait)
	defer cancel()
	return inParallel(len(n.view.Load().held), func(shard int) survey {
		s, _ := surveyCall.ask(ctx, n, shard, surveyQuery{patterns, names})
		return s
	})
}

// survey needs no quorum.
func (h *held) survey(_ context.Context, q surveyQuery) (survey, error) {
	s := survey{Version: h.Machine.Rules().Version, Forgotten: h.forgottenAmong(q.Names), Floor: h.Machine.Floor(), Ready: h.Ready()}
	s.Historical = !h.Machine.HasLiveSender()
	if group := (rules.Rule{Over: rules.Pairs, Patterns: q.Patterns}); len(q.Patterns) > 0 {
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
		current := h.Machine.SettledRules()
		if made, done := current.MadeBy(change.Request); done {
			h.report()
			if err := h.AwaitRecordOfChange(ctx); err != nil {
				return api.RulesVersion{}, err
			}
			version := versionOf(made)
			version.Unreached = h.n.spread(ctx, change.others())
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
		if next.From == 0 && !change.Historical {
			next.From = h.n.present(current)
		}
		h.n.date(&next, current, change.Floor)
		proposed, err := change.Meanwhile.precede(next, current)
		if err := cmp.Or(err, checkKinds(current, change.Wide, change.Forgotten), checkFits(proposed...)); err != nil {
			return api.RulesVersion{}, err
		}
		if _, err := h.commitControl(ctx, func(b *entry.Builder) { addRules(b, proposed) }); err != nil {
			return api.RulesVersion{}, err
		}
	}
}

// others is Held without the control shard.
func (c *rulesChange) others() []int {
	return slices.DeleteFunc(slices.Clone(c.Held), func(shard int) bool { return shard == controlShard })
}

// present dates a change that states no time. Senders that are cut off may have yet to deliver the time before it.
// It is not before the newest version, if the node takes that to have come due.
func (n *Node) present(current shard.Rules) int64 {
	return max(n.clock.View().Wall(socktime.Now()), min(current.From, n.now()))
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
	if err := h.catchUpWithRules(ctx); err != nil {
		return false, err
	}
	return false, h.AwaitRecordOfChange(ctx)
}
