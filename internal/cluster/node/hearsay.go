package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/cluster/node/ferry"
)

var hearsayCall = shardCall[ferry.Rumours, ferry.Findings]{"hearsay", slowWait}

// examine needs no fresh state. What a replica has yet to apply is asked again.
func (h *held) examine(ctx context.Context, r ferry.Rumours) (ferry.Findings, error) {
	return ferry.Examine(ctx, h.Group, r)
}
