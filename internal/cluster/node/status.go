package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/build"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// gossipLapse is how long a node that holds no shard trusts its last word from a peer.
const gossipLapse = 5 * time.Second

// Ready implements api.Backend.
func (n *Node) Ready() error {
	if err := n.inStep(); err != nil && (n.relays() || n.readsInTie()) {
		return api.Impaired{Reason: err}
	} else if err != nil && !n.view.Load().hasServed() {
		return api.Starting{Reason: err}
	} else if err != nil {
		return err
	}
	v := n.view.Load()
	if why := cmp.Or(n.whyUnparted(v), v.shortfall(), n.owesRoll(v)); why != "" {
		return api.Impaired{Reason: &api.Error{Code: api.CodeNoQuorum, Message: why}}
	}
	for _, h := range v.held {
		if h != nil && h.Machine.Usage().Full {
			return api.Errorf(api.CodeDiskFull, "%s", host.OverBudget.Message)
		}
	}
	return nil
}

// inStep returns nil once the node has caught up, for as long as it is in touch.
// One shard that waits or loses its quorum does not take the node's others out of use.
func (n *Node) inStep() error {
	if why := cmp.Or(n.whyRefused(), *n.obstacle.Load(), n.view.Load().lag(n.inEarshot())); why != "" {
		return &api.Error{Code: api.CodeNoQuorum, Message: why}
	}
	return nil
}

// readsInTie reports whether the node is out of step for a tie, in which no other node would give its followers more.
func (n *Node) readsInTie() bool {
	return *n.obstacle.Load() == "" && n.inEarshot() && slices.ContainsFunc(n.view.Load().held, func(h *held) bool { return h != nil && h.Tied() })
}

func (n *Node) inEarshot() bool { return socktime.Now()-n.heard.Load() < int64(gossipLapse) }

// starting reports whether the node is out of step because a replica is replaying its log.
func (n *Node) starting() bool {
	v := n.view.Load()
	return slices.ContainsFunc(v.held, func(h *held) bool { return h != nil && v.countsOn(h.shard) && h.Replaying() })
}

// hasServed reports whether some shard counts on a replica of the node's, and all such have caught up since they started.
func (v *view) hasServed() (some bool) {
	for shard, h := range v.held {
		if h != nil && v.countsOn(shard) {
			if some = h.Serving(); !some {
				break
			}
		}
	}
	return some
}

// countsOn reports whether a shard has the node's replica in its quorum, and not on its way in or out.
func (v *view) countsOn(shard int) bool {
	seats := v.roster.Shards[shard]
	return slices.Contains(seats.All(), v.id) && !slices.Contains(seats.Coming, v.id)
}

// votes reports whether the replica is in its shard's quorum, which it is before the roster says so.
func (h *held) votes() bool { return slices.Contains(h.Replica.Status().Voters, h.id) }

// lag says why a node with this view is not in step, or nothing.
func (v *view) lag(heard bool) (why string) {
	if v.id == 0 {
		return "this node is not a member of the cluster; `skewmon cluster add` makes it one"
	}
	inTouch := false
	for shard, h := range v.held {
		switch {
		case v.roster.Shards[shard].Young:
		case h == nil:
			why = cmp.Or(why, v.awaitsSplit(shard))
		case !v.countsOn(shard) && !h.Serving() && !h.votes(), h.StandsBy():
		case h.Ready():
			inTouch = true
		case h.Replaying():
			return h.waiting()
		default:
			why = cmp.Or(why, h.waiting())
		}
	}
	switch {
	case v.layout == nil:
		return cmp.Or(why, "waiting for the cluster's first rules")
	case inTouch:
		return ""
	case why == "" && !heard:
		return "no other node answers"
	}
	return why
}

// shortfall names a shard that cannot count on the node's replica, or nothing. It leaves out one that
// has lost its quorum since the replica caught up, for which no other node would do better.
func (v *view) shortfall() (why string) {
	for shard, h := range v.held {
		switch {
		case v.roster.Shards[shard].Young:
		case h == nil:
			why = cmp.Or(why, v.awaitsSplit(shard))
		case h.StandsBy():
		case v.countsOn(shard) && (!h.Serving() || h.cutOff() || h.BatchFailure() != ""):
			why = cmp.Or(why, h.waiting())
		}
	}
	return why
}

func (v *view) awaitsSplit(shard int) (why string) {
	if seats := v.roster.Shards[shard]; seats.Split != nil && slices.Contains(seats.Holders, v.id) && !slices.Contains(seats.Coming, v.id) {
		return fmt.Sprintf("shard %d: waiting to be split from shard %d", shard, seats.Split.Parent)
	}
	return ""
}

func (h *held) waiting() string {
	why := cmp.Or(h.Dispute(), h.BatchFailure(), h.Replica.Status().Waiting, h.Rehearsal(), "waiting for the rules")
	v := h.n.view.Load()
	for _, id := range v.roster.Shards[h.shard].All() {
		if p := v.peers[id]; p != nil && p.link.State().Refusal != "" {
			why = p.link.State().Refusal + "; " + why
			break
		}
	}
	if len(v.held) > 1 {
		return fmt.Sprintf("shard %d: %s", h.shard, why)
	}
	return why
}

const askHealth = transport.Method[none, api.NodeStatus]("health")

func (n *Node) tellHealth(context.Context, none) (api.NodeStatus, error) {
	v, status := n.view.Load(), api.NodeStatus{Address: n.cfg.Address, Up: true, Version: build.Version(), AsideBytes: n.volume.Aside()}
	var unchecked []int
	for _, h := range v.held {
		if h != nil && h.Leads() {
			status.Leads++
		}
		if h != nil && !h.Ready() {
			status.Detail = h.waiting()
		}
		if h != nil && h.Unchecked() {
			unchecked = append(unchecked, h.shard)
		}
	}
	if err := n.Ready(); err != nil {
		status.Detail = err.Error()
	} else if len(unchecked) > 0 {
		status.Detail = fmt.Sprintf("no second replica checks its verdicts of the shards %v, until another node of its release has caught up", unchecked)
	}
	if wait := n.splitWait.Load(); wait != nil && wait.roster == v.rosterVersion() {
		status.Detail = strings.TrimPrefix(status.Detail+"; "+wait.why, "; ")
	}
	status.AlertsFailing = n.alerts.Failure()
	return status, nil
}

// Status implements api.Backend.
func (n *Node) Status(ctx context.Context, limit int) api.Status {
	v, status := n.view.Load(), api.Status{Node: n.cfg.Address, Ready: true, TimeAhead: api.Duration(n.clock.Ahead())}
	if err := n.Ready(); err != nil {
		status.Ready, status.Reason = false, err.Error()
	}
	if v.roster == nil {
		return status
	}
	members := make(chan []api.NodeStatus)
	go func() { members <- n.members(ctx, v) }()
	if status.Shards = len(v.held); v.layout != nil {
		n.describeRules(&status)
		parts := inParallel(len(v.held), func(shard int) api.Status { return n.summarise(ctx, shard, limit) })
		merge(&status, limit, parts)
		inForce, _ := n.RulesInForce()
		mergeRules(&status, inForce, limit, parts)
	}
	status.Nodes = <-members
	return status
}

// summarise settles for an old part of the status, or none, only if no replica is up to date.
func (n *Node) summarise(ctx context.Context, shard, limit int) api.Status {
	part, err := summaryCall.ask(ctx, n, shard, summaryQuery{Limit: limit})
	if err != nil {
		part, _ = summaryCall.ask(ctx, n, shard, summaryQuery{Limit: limit, EvenStale: true})
		part.Stale = []int{shard}
	}
	return part
}

func (n *Node) members(ctx context.Context, v *view) []api.NodeStatus {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	return inParallel(len(v.roster.Members), func(i int) api.NodeStatus {
		member := v.roster.Members[i]
		ctx, stop := v.whileLively(ctx, member.ID)
		defer stop()
		status, _ := askHealth.Call(ctx, n.calls, member.Address, false) // It is then not Up.
		if status.Address = member.Address; member.Draining {
			status.Detail = fmt.Sprintf("draining: %d replicas left", v.roster.Held(member.ID))
		}
		return status
	})
}

// whileLively ends a call to a member, which may be the node itself, once that is out of touch.
func (v *view) whileLively(ctx context.Context, id uint64) (context.Context, context.CancelFunc) {
	if p := v.peers[id]; p != nil {
		return p.link.WhileLively(ctx)
	}
	return context.WithCancel(ctx)
}

var summaryCall = shardCall[summaryQuery, api.Status]{"summary", slowWait}

type summaryQuery struct {
	Limit     int
	EvenStale bool
}

// summary is one shard's part of the status. It leaves out the copies that the
// shard holds of other shards' processes.
func (h *held) summary(ctx context.Context, q summaryQuery) (part api.Status, _ error) {
	layout, limit := h.n.view.Load().layout, q.Limit
	if layout == nil || !q.EvenStale && !h.current(ctx) {
		return part, errNotServing
	}
	report := h.Machine.Report(limit)
	part.Counts = api.Counts{
		Processes: report.Processes, Running: report.Running, Predicates: report.Predicates, Events: h.Machine.Usage().Events,
		Violated: report.Violated, Proven: report.Proven, Likely: report.Likely, Uncertain: report.Uncertain, Waiting: report.Stalled,
		LastViolated: report.Lapsed,
	}
	part.RuleParts, part.Unread = report.Rules, api.Unread{Count: len(report.Unread), Processes: firstOf(union(report.Unread, nil), limit)}
	part.Kept = api.Duration(h.Machine.Usage().Age)
	copies, copiedEvents := h.Machine.Copies()
	part.Counts.Processes -= min(copies, part.Counts.Processes)
	part.Counts.Events -= min(copiedEvents, part.Counts.Events)
	part.Slow, part.Contested = h.Machine.Slow(), firstOf(h.Machine.Contested(), limit)
	part.Grouped = report.Grouped
	skewed := listTroubled(&part, report.Troubled)
	part.Violated, part.Uncertain = worstViolations(part.Violated, limit), firstOf(part.Uncertain, limit)
	part.LastViolated = worstViolations(part.LastViolated, limit)
	for _, wait := range report.Waits {
		part.Waiting = append(part.Waiting, api.Wait{
			Process: wait.Process, For: api.Duration(wait.Silence), Predicates: wait.Predicates, DoubtfulIn: wait.Doubtful,
			NeverSeen: wait.Unseen, Ended: wait.Closed, ClockStuck: wait.Stuck,
		})
	}
	inForce, _ := h.n.RulesInForce()
	epsilon := int64(inForce.Epsilon)
	for _, clock := range report.Clocks {
		if layout.Home(clock.Process) == h.shard {
			skew := api.Skew{Process: clock.Process, Lo: api.Duration(clock.Lo), Hi: api.Duration(clock.Hi)}
			// Of two clocks that are epsilon apart, at least one is half that far out.
			skew.Exceeded = furthest(skew) > epsilon/2 && (skewed[clock.Process] || max(clock.Lo, -clock.Hi) > epsilon)
			part.Skew = append(part.Skew, skew)
		}
	}
	for _, clock := range report.SlowClocks {
		if layout.Home(clock.Process) == h.shard {
			part.SlowClocks = append(part.SlowClocks, api.SlowClock{Process: clock.Process, By: api.Duration(clock.By)})
		}
	}
	for _, clock := range report.Doubted {
		if layout.Home(clock.Process) == h.shard {
			part.Doubted = append(part.Doubted, api.DoubtedClock{Process: clock.Process, Measured: clock.Measured, Uncertain: clock.Skewed})
		}
	}
	part.Doubted = worstDoubts(part.Doubted, limit)
	part.Skew, part.SlowClocks = worstClocks(part.Skew, limit), slowestClocks(part.SlowClocks, limit)
	return part, nil
}

// current reports whether the replica shows the present. One that has just been paused still thinks that it is ready.
func (h *held) current(ctx context.Context) bool {
	if !h.Ready() || h.outpaced.Load() {
		return false
	}
	ctx, cancel := h.n.briefly(ctx, quickWait)
	defer cancel()
	return !h.Replica.Drowsy() || h.Barrier(ctx) == nil
}

// listTroubled also returns the processes of predicates that are uncertain for skew.
func listTroubled(part *api.Status, troubled []standing.Predicate) (skewed map[string]bool) {
	skewed = map[string]bool{}
	for _, p := range troubled {
		listed := api.PredicateStatus{Rule: p.Rule, Processes: p.Processes, Reason: p.Reason.String(), SilentFor: api.Duration(p.Silence)}
		if p.Status == verdict.Violated {
			listed.Certainty, listed.Since = jsonl.Certainty(p.Proven), api.Time(p.Since)
			if p.Likelihood != verdict.Unrated {
				listed.Likely = new(p.Likelihood == verdict.Likely)
			}
			if p.Silence > 0 {
				listed.KnownUntil = api.Time(p.Until)
				part.LastViolated = append(part.LastViolated, listed)
			} else {
				part.Violated = append(part.Violated, listed)
			}
			continue
		}
		part.Uncertain = append(part.Uncertain, listed)
		for _, process := range p.Processes {
			skewed[process] = skewed[process] || p.Reason == verdict.Skew
		}
	}
	return skewed
}

// worstViolations keeps the surest, and among those the newest.
func worstViolations(violated []api.PredicateStatus, limit int) []api.PredicateStatus {
	slices.SortStableFunc(violated, func(a, b api.PredicateStatus) int {
		return cmp.Or(cmp.Compare(b.Grade(), a.Grade()), cmp.Compare(b.Since, a.Since))
	})
	return firstOf(violated, limit)
}

func furthest(s api.Skew) int64 { return int64(max(-s.Lo, s.Hi)) }

func worstClocks(clocks []api.Skew, limit int) []api.Skew {
	slices.SortStableFunc(clocks, func(a, b api.Skew) int { return cmp.Compare(furthest(b), furthest(a)) })
	return firstOf(clocks, limit)
}

func slowestClocks(clocks []api.SlowClock, limit int) []api.SlowClock {
	slices.SortStableFunc(clocks, func(a, b api.SlowClock) int { return cmp.Compare(b.By, a.By) })
	return firstOf(clocks, limit)
}

func worstDoubts(clocks []api.DoubtedClock, limit int) []api.DoubtedClock {
	slices.SortStableFunc(clocks, func(a, b api.DoubtedClock) int { return oneIf(b.Uncertain) - oneIf(a.Uncertain) })
	return firstOf(clocks, limit)
}

func firstOf[T any](list []T, limit int) []T { return list[:min(len(list), limit)] }

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// merge adds the shards' parts to the status.
func merge(status *api.Status, limit int, parts []api.Status) {
	total, waitOf := &status.Counts, map[string]int{}
	for shard, part := range parts {
		if status.Kept == 0 || part.Kept > 0 && part.Kept < status.Kept {
			status.Kept = part.Kept
		}
		total.Processes += part.Counts.Processes
		total.Running += part.Counts.Running
		total.LastViolated += part.Counts.LastViolated
		total.Predicates += part.Counts.Predicates
		total.Violated += part.Counts.Violated
		total.Proven += part.Counts.Proven
		total.Likely += part.Counts.Likely
		total.Uncertain += part.Counts.Uncertain
		total.Waiting += part.Counts.Waiting
		total.Events += part.Counts.Events
		status.Stale = append(status.Stale, part.Stale...)
		status.Violated = worstViolations(append(status.Violated, part.Violated...), limit)
		status.LastViolated = worstViolations(append(status.LastViolated, part.LastViolated...), limit)
		status.Uncertain = firstOf(append(status.Uncertain, part.Uncertain...), limit)
		status.Skew = append(status.Skew, part.Skew...)
		status.SlowClocks = slowestClocks(append(status.SlowClocks, part.SlowClocks...), limit)
		status.Doubted = worstDoubts(append(status.Doubted, part.Doubted...), limit)
		status.Slow = union(status.Slow, part.Slow)
		status.Grouped = union(status.Grouped, part.Grouped)
		status.Contested = firstOf(union(status.Contested, part.Contested), limit)
		for _, wait := range part.Waiting {
			if i, listed := waitOf[wait.Process]; listed {
				status.Waiting[i].Predicates += wait.Predicates
				status.Waiting[i].DoubtfulIn += wait.DoubtfulIn
				status.Waiting[i].Shards = append(status.Waiting[i].Shards, shard)
			} else {
				wait.Shards = []int{shard}
				waitOf[wait.Process], status.Waiting = len(status.Waiting), append(status.Waiting, wait)
			}
		}
	}
	slices.SortStableFunc(status.Waiting, func(a, b api.Wait) int { return cmp.Compare(b.For, a.For) })
	status.Waiting, status.Skew = firstOf(status.Waiting, limit), worstClocks(status.Skew, limit)
}
