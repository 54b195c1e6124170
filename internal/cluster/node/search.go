package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// searchFor is how long a shard looks back for verdicts.
const searchFor = 300 * time.Millisecond

var (
	newestCall    = shardCall[newestQuery, newestReply]{"newest", slowWait}
	ruleNamesCall = shardCall[none, []string]{"rule-names", slowWait}
	runningCall   = shardCall[none, []string]{"running", slowWait}
)

type newestQuery struct {
	Filter portableFilter
	Among  []string
	After  int64
	Limit  int
}

type newestReply struct {
	Found []verdictlog.Found
	Last  int64
	Eras  shard.Eras
	Cut   bool
}

// amongFilter also needs each of some processes to be in the predicate.
type amongFilter struct {
	portableFilter
	among []string
}

func (f amongFilter) Predicate(p *verdict.Predicate) bool {
	absent := func(name string) bool { return !slices.Contains(p.Processes, name) }
	return f.portableFilter.Predicate(p) && !slices.ContainsFunc(f.among, absent)
}

func (h *held) newest(ctx context.Context, q newestQuery) (reply newestReply, err error) {
	log, filter := h.Machine.Verdicts(), amongFilter{q.Filter, q.Among}
	if h.misgated() {
		return reply, errNotServing
	}
	upTo := h.Saved()
	if reply.Last = max(int64(upTo), q.After); q.After <= int64(upTo) {
		reply.Eras = h.Machine.Eras()
	}
	if q.After == atOldest && len(q.Among) > 0 {
		// A violation that still holds may lie hours back, with nothing of its predicate since.
		upTo = min(upTo, h.Machine.LastVerdict(filter))
	}
	ctx, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	reply.Found, reply.Cut, err = log.Newest(ctx, filter, max(h.gate(), uint64(resolve(log, q.After))), upTo, q.Limit)
	v := h.n.view.Load()
	if v.blind() {
		return newestReply{}, errNotServing
	}
	reply.Found = slices.DeleteFunc(reply.Found, func(f verdictlog.Found) bool { return !v.shows(h.shard, f.Ordinal, f.Verdict.Predicate) })
	return reply, err
}

// Newest searches the verdicts backwards. It passes over a shard that does not
// answer, whose place in the cursor then stays as it was.
func (n *Node) Newest(ctx context.Context, search api.Search) (found api.Found, _ error) {
	v, err := n.routable(ctx)
	if err != nil {
		return found, err
	}
	after, err := n.parseCursor(ctx, search.After)
	if err != nil {
		return found, err
	}
	replies := inParallel(len(after), func(shard int) newestReply {
		reply, err := newestCall.ask(ctx, n, shard, newestQuery{portable(search.Filter), search.Among, after[shard], search.Limit})
		if err != nil {
			return newestReply{Last: after[shard], Cut: after[shard] == atOldest}
		}
		return reply
	})
	at := subscription{tag: v.tag()}
	for _, reply := range replies {
		at.feeds = append(at.feeds, feed{after: reply.Last, eras: reply.Eras})
	}
	found.Cursor = at.Cursor()
	for shard, reply := range replies {
		found.Cut = found.Cut || reply.Cut
		for _, f := range reply.Found {
			found.Verdicts = append(found.Verdicts, api.FoundVerdict{Verdict: f.Verdict, Cursor: at.frameOf(shard).around(int64(f.Ordinal), reply.Eras)})
		}
	}
	slices.SortStableFunc(found.Verdicts, func(a, b api.FoundVerdict) int { return cmp.Compare(b.From, a.From) })
	found.Verdicts = firstOf(found.Verdicts, search.Limit)
	return found, nil
}

func (h *held) ruleNames(ctx context.Context, _ none) (names []string, _ error) {
	if err := h.catchUp(ctx); err != nil {
		return nil, err
	}
	inForce, _ := h.n.RulesInForce()
	for _, set := range []*rules.Set{inForce, h.Machine.Rules().Set} {
		for i := 0; set != nil && i < len(set.Rules); i++ {
			names = append(names, set.Rules[i].Name)
		}
	}
	for _, count := range h.Machine.Verdicts().Counts() {
		names = append(names, count.Rule)
	}
	return names, nil
}

// RuleNames implements api.Backend.
func (n *Node) RuleNames(ctx context.Context) ([]string, error) {
	return n.gatherNames(ctx, ruleNamesCall)
}

func (h *held) running(context.Context, none) ([]string, error) {
	layout := h.n.view.Load().layout
	if layout == nil {
		return nil, errNotServing
	}
	return slices.DeleteFunc(h.Machine.Running(), func(name string) bool { return layout.Home(name) != h.shard }), nil
}

// Running lists the processes that have saved events and have not left.
func (n *Node) Running(ctx context.Context) ([]string, error) { return n.gatherNames(ctx, runningCall) }

// gatherNames returns the sorted union of every shard's answer.
func (n *Node) gatherNames(ctx context.Context, call shardCall[none, []string]) ([]string, error) {
	v, err := n.routable(ctx)
	if err != nil {
		return nil, err
	}
	failures := make([]error, len(v.held))
	names := slices.Concat(inParallel(len(v.held), func(shard int) (names []string) {
		names, failures[shard] = call.ask(ctx, n, shard, false)
		return names
	})...)
	slices.Sort(names)
	return slices.Compact(names), errors.Join(failures...)
}
