package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// A backup has each shard's log up to a mark. It is of one moment if nothing before one shard's mark came from
// after another's: no copied frame, seal or cursor. So every shardCall and its answer carry the newest mark that
// their node knows of, and a replica commits that mark before anything else that it has been told. Nothing
// is paused, so nothing is left to release if a backup is cut off.
//
// Rules and rosters also spread by gossip, which has no marks. If either changes meanwhile, the moment is taken again.

var markCall = shardCall[uint64, marked]{"mark", slowWait}

var errUnsettled = api.Errorf(api.CodeNoQuorum, "the rules or the shards are changing")

// marked is a shard's newest mark, and its entry.
type marked struct {
	Mark, Index uint64
	Setup       setup
}

// setup is what a shard has taken from gossip, or as the control shard may have given to it.
type setup struct {
	Rules, Roster uint64
	Shards        int
}

// mark returns the newest that the node has applied or heard of.
func (n *Node) mark() uint64 {
	for _, h := range n.view.Load().held {
		if h != nil {
			mark, _ := h.Mark()
			n.hearMark(mark)
		}
	}
	return n.newestMark.Load()
}

func (n *Node) hearMark(mark uint64) {
	for known := n.newestMark.Load(); known < mark; known = n.newestMark.Load() {
		n.newestMark.CompareAndSwap(known, mark)
	}
}

func (h *held) owesMark() bool {
	own, _ := h.Mark()
	return own < h.n.mark()
}

func (h *held) markUpTo(ctx context.Context, mark uint64) (m marked, _ error) {
	if err := h.catchUp(ctx); err != nil {
		return m, err
	}
	if err := h.RaiseMark(ctx, mark); err != nil {
		return m, err
	}
	m.Mark, m.Index = h.Mark()
	_, roster := h.Machine.Get(rosterKey)
	m.Setup = setup{h.Machine.Rules().Version, roster, h.Machine.Descent().Shards}
	return m, nil
}

// markShards has every shard commit a mark. For 0 it only asks.
func (n *Node) markShards(ctx context.Context, shards int, mark uint64) ([]marked, error) {
	failures := make([]error, shards)
	all := inParallel(shards, func(shard int) (m marked) {
		m, failures[shard] = markCall.insist(ctx, n, shard, mark)
		return m
	})
	return all, cmp.Or(failures...)
}

// takeMoment returns the roster and each shard's last entry, as of one moment during the call.
func (n *Node) takeMoment(ctx context.Context) (_ *placement.Roster, lasts []uint64, _ error) {
	shards := len(n.view.Load().held)
	before, err := n.markShards(ctx, shards, 0)
	if err != nil {
		return nil, nil, err
	}
	roster, err := membersCall.insist(ctx, n, controlShard, Change{})
	if err != nil {
		return nil, nil, err
	}
	if len(roster.Shards) != shards || roster.Born() != shards {
		return nil, nil, errUnsettled
	}
	mark := 1 + slices.MaxFunc(before, func(a, b marked) int { return cmp.Compare(a.Mark, b.Mark) }).Mark
	after, err := n.markShards(ctx, shards, mark)
	if err != nil {
		return nil, nil, err
	}
	for shard, m := range after {
		if m.Mark != mark {
			return nil, nil, api.Errorf(api.CodeOverloaded, "another backup is beginning")
		}
		if m.Setup != before[shard].Setup || m.Setup.Rules != after[controlShard].Setup.Rules {
			return nil, nil, errUnsettled
		}
		lasts = append(lasts, m.Index)
	}
	return roster, lasts, nil
}
