package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/cluster/node/ferry"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

var silenceCall = shardCall[[]entry.Silence, ferry.Standing]{"silence", slowWait}

func (n *Node) askAboutSilence(ctx context.Context, home int, overdue []entry.Silence) (ferry.Standing, error) {
	return silenceCall.ask(ctx, n, home, overdue)
}

func (h *held) answerSilence(ctx context.Context, overdue []entry.Silence) (ferry.Standing, error) {
	if err := h.catchUp(ctx); err != nil {
		return ferry.Standing{}, err
	}
	return ferry.Answer(ctx, h.Group, overdue)
}
