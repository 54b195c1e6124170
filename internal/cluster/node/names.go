package node

import (
	"context"
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

var (
	ruleNamesCall = shardCall[none, []string]{"rule-names", slowWait}
	runningCall   = shardCall[none, []string]{"running", slowWait}
)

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
