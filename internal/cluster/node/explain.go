package node

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

var placeCall = shardCall[placeQuery, past.Place]{"place", slowWait}

type placeQuery struct {
	Process string
	Label   int64
}

func (h *held) place(_ context.Context, q placeQuery) (past.Place, error) {
	return h.Machine.Place(q.Process, q.Label)
}

// Place implements explain.Source.
func (n *Node) Place(ctx context.Context, process string, label int64) (past.Place, error) {
	return placeCall.insistHome(ctx, n, process, placeQuery{process, label})
}

var endingCall = shardCall[endingQuery, past.Ending]{"ending", slowWait}

type endingQuery struct {
	Stream event.Stream
	Seq    uint64
}

func (h *held) ending(_ context.Context, q endingQuery) (past.Ending, error) {
	return h.Machine.Ending(q.Stream, q.Seq)
}

// Ending implements explain.Source.
func (n *Node) Ending(ctx context.Context, stream event.Stream, seq uint64) (past.Ending, error) {
	return endingCall.insistHome(ctx, n, stream.Process, endingQuery{stream, seq})
}

// Retention implements web.Backend.
func (n *Node) Retention() time.Duration { return cmp.Or(n.cfg.Retain, math.MaxInt64) }

// PageURL implements alert.Cluster.
func (n *Node) PageURL() string {
	if n.cfg.Credentials != nil {
		return "https://" + n.cfg.Address
	}
	return "http://" + n.cfg.Address
}
