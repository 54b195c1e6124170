package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/cluster/node/ferry"
)

var hearsayCall = shardCall[ferry.Rumours, ferry.Findings]{"hearsay", slowWait}

func (n *Node) confer(ctx context.Context, home int, r ferry.Rumours) (ferry.Findings, error) {
	return hearsayCall.ask(ctx, n, home, r)
}

// examine needs no fresh state. What a replica has yet to apply is asked again.
func (h *held) examine(ctx context.Context, r ferry.Rumours) (ferry.Findings, error) {
	return ferry.Examine(ctx, h.Group, r)
}
