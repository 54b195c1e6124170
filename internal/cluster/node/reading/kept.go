package reading

import (
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// SubscribeKept implements alert.Cluster. Each shard goes on from its place in the cursor, or else from its oldest
// verdict. One that a restore has put back before that place goes on from the restore, which the trail tells.
func (d *Desk) SubscribeKept(after string, trail []uint32, filter api.Filter) (api.Subscription, error) {
	s, err := d.Subscribe(after, filter)
	if merged, ok := s.(*subscription); ok {
		for i := range merged.feeds {
			f := &merged.feeds[i]
			f.detach()
			f.skipsExpired, f.rejoins, f.trail = true, true, f.eras.Extend(slices.Clone(trail), uint64(f.after))
			merged.attach(f)
		}
	}
	return s, err
}

// Trail implements alert.Cluster.
func Trail(s api.Subscription, trail []uint32) []uint32 {
	if merged, ok := s.(*subscription); ok {
		for i := range merged.feeds {
			f := &merged.feeds[i]
			trail = f.eras.Extend(trail, uint64(f.after))
		}
	}
	return trail
}

// rejoin moves a query from a place that a restore has lost to where the shard has gone on.
func (d *Desk) rejoin(ctx context.Context, h Replica, q PageQuery) (PageQuery, error) {
	// A leader that has only just been elected has yet to begin its era.
	if !ctxtime.Sleep(ctx, pageWait) {
		return q, d.notServing
	}
	err := h.Health.CatchUp(ctx)
	last := resolve(h.Machine.Verdicts(), atNewest)
	q.After, q.Era = int64(max(d.gate(h), h.Machine.Eras().Rejoin(q.Trail, uint64(last)))), 0
	return q, err
}
