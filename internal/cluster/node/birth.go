package node

import (
	"context"
	"slices"
)

// A new shard's gate is a count of verdicts that may not be saved yet, and it never moves. So one judge's word is not enough.

var birthCall = shardCall[none, uint64]{"birth", quickWait}

// birth returns the last verdict that the shard has from its parent.
func (h *held) birth(context.Context, none) (uint64, error) {
	if descent := h.Machine.Descent(); descent.Shard == h.shard {
		return descent.Inherited, nil
	}
	return 0, errNotServing
}

// word is a replica's answer, if it has given one. One that is logOnly has no judge for the shard, during an upgrade.
type word struct {
	after          uint64
	given, logOnly bool
}

// agreedBirth asks a new shard's replicas.
func (n *Node) agreedBirth(ctx context.Context, v *view, child int) (after uint64, agreed bool) {
	replicas, q := n.replicasOf(child), addressed[none]{Shard: child}
	return seconded(len(v.roster.Shards[child].Holders), len(replicas), func(i int) word {
		if out, err := birthCall.askAt(ctx, n, replicas[i], q); err == nil && out.Refusal == nil {
			return word{after: out.Reply, given: true}
		}
		address := n.cfg.Address
		if p := replicas[i]; p != nil {
			address = p.address
		}
		ctx, cancel := n.briefly(ctx, quickWait)
		defer cancel()
		s, err := askStanding.Call(ctx, n.calls, address, q)
		return word{logOnly: err == nil && s.Role.LogOnly()}
	})
}

// seconded returns the first answer that two replicas give. One is enough where it also saves
// verdicts alone: if it is the only holder, or an upgrade has left the others that run without a judge.
func seconded(holders, running int, ask func(replica int) word) (after uint64, agreed bool) {
	var heard []uint64
	logOnly := 0
	for i := range running {
		w := ask(i)
		if logOnly += head(w.logOnly); !w.given {
			continue
		}
		if holders == 1 || slices.Contains(heard, w.after) {
			return w.after, true
		}
		heard = append(heard, w.after)
	}
	if len(heard) == 1 && logOnly > 0 && logOnly == running-1 {
		return heard[0], true
	}
	return 0, false
}
