package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/model/past"
)

// A pair's past is given by the shard that has the pair. But a child of the second release dropped the verdicts
// that it inherited. Until any of its own expire, its ancestors give those, as they do to a reader of the stream.

var estateCall = shardCall[none, estate]{"estate", slowWait}

// estate says whether a shard is such a child, and for what time it cannot stand in for its own children.
type estate struct {
	Unkept  bool
	Severed past.Period
}

func (h *held) estate(context.Context, none) (estate, error) {
	return estate{h.Machine.Descent().Unkept > 0, h.Machine.Severed()}, nil
}

// unkept lists such Children. Their ancestors have all of their past, except in the Severed time.
type unkept struct {
	Children []int
	Severed  past.Period
}

// among allows for a further split, at which a parent forgets what was severed.
func (u unkept) among(shards int) unkept {
	if !slices.Contains(u.Children, shards-1) {
		u.Severed = past.Always
	}
	return u
}

// findUnkept finds none if a shard does not answer. The children then call that time expired.
func (n *Node) findUnkept(ctx context.Context) (u unkept) {
	roster := n.view.Load().roster
	if roster == nil || roster.Shards[len(roster.Shards)-1].Split == nil {
		return u
	}
	estates := make([]estate, len(roster.Shards))
	if cmp.Or(inParallel(len(estates), func(shard int) (err error) {
		estates[shard], err = estateCall.ask(ctx, n, shard, false)
		return err
	})...) != nil {
		return u
	}
	for shard, e := range estates {
		if u.Severed = u.Severed.Join(e.Severed); e.Unkept {
			u.Children = append(u.Children, shard)
		}
	}
	return u
}

// lacked selects the children's pairs.
func (h *held) lacked(u unkept) func(rule string, processes []string) bool {
	layout := h.n.view.Load().layout
	return func(_ string, processes []string) bool {
		return len(u.Children) > 0 && slices.Contains(u.Children, layout.Owner("", processes))
	}
}

// fillUnkept leaves out of a child's holes the time for which its ancestors stand in.
func (h *held) fillUnkept(u unkept, holes *past.Holes) {
	if slices.Contains(u.Children, h.shard) && h.Machine.Descent().Unkept > 0 {
		holes.Expired = holes.Expired.Clip(u.Severed)
	}
}
