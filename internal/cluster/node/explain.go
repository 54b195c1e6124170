package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

var placeCall = shardCall[placeQuery, detect.Place]{"place", slowWait}

type placeQuery struct {
	Process string
	Label   int64
}

func (h *held) place(_ context.Context, q placeQuery) (detect.Place, error) {
	return h.Machine.Place(q.Process, q.Label)
}

// Place implements explain.Source.
func (n *Node) Place(ctx context.Context, process string, label int64) (detect.Place, error) {
	v, err := n.routable(ctx)
	if err != nil {
		return detect.Place{}, err
	}
	return placeCall.insist(ctx, n, v.layout.Home(process), placeQuery{process, label})
}
