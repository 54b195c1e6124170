package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/cluster/node/ferry"
)

var silenceCall = shardCall[ferry.Inquiry, ferry.Standing]{"silence", slowWait}

func (h *held) answerSilence(ctx context.Context, q ferry.Inquiry) (ferry.Standing, error) {
	if err := h.catchUp(ctx); err != nil {
		return ferry.Standing{}, err
	}
	processes := q.Processes()
	if !h.homes(processes...) {
		return ferry.Standing{}, errNotServing
	}
	standing, err := ferry.Answer(ctx, h.Group, q)
	if !h.homes(processes...) {
		return ferry.Standing{}, errNotServing
	}
	return standing, err
}
