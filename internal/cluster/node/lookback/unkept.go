package lookback

import (
	"cmp"
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/base/parallel"
	"github.com/skewmon/skewmon/internal/model/past"
)

// A pair's past is given by the shard that has the pair. But a child of the second release dropped the verdicts
// that it inherited. Until any of its own expire, its ancestors give those, as they do to a reader of the stream.

// Estate says whether a shard is such a child, and for what time it cannot stand in for its own children.
type Estate struct {
	Unkept  bool
	Severed past.Period
}

// Estate describes the replica's shard.
func (h Replica) Estate() Estate {
	return Estate{h.Machine.Descent().Unkept > 0, h.Machine.Severed()}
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
func (hist *History) findUnkept(ctx context.Context) (u unkept) {
	roster := hist.cluster.View().Roster
	if roster == nil || roster.Shards[len(roster.Shards)-1].Split == nil {
		return u
	}
	estates := make([]Estate, len(roster.Shards))
	if cmp.Or(parallel.Map(len(estates), func(shard int) (err error) {
		estates[shard], err = hist.calls.Estate(ctx, shard)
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
func (h Replica) lacked(u unkept) func(rule string, processes []string) bool {
	layout := h.Cluster.View().Layout
	return func(_ string, processes []string) bool {
		return len(u.Children) > 0 && slices.Contains(u.Children, layout.Owner("", processes))
	}
}

// fillUnkept leaves out of a child's holes the time for which its ancestors stand in.
func (h Replica) fillUnkept(u unkept, holes *past.Holes) {
	if slices.Contains(u.Children, h.Shard) && h.Machine.Descent().Unkept > 0 {
		holes.Expired = holes.Expired.Clip(u.Severed)
	}
}
