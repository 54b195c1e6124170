package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/cluster/node/ferry"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

var silenceCall = shardCall[[]entry.Silence, ferry.Standing]{"silence", slowWait}

func (h *held) answerSilence(ctx context.Context, overdue []entry.Silence) (ferry.Standing, error) {
	if err := h.catchUp(ctx); err != nil {
		return ferry.Standing{}, err
	}
	processes := make([]string, len(overdue))
	for i, s := range overdue {
		processes[i] = s.Process
	}
	if !h.homes(processes...) {
		return ferry.Standing{}, errNotServing
	}
	standing, err := ferry.Answer(ctx, h.Group, overdue)
	if !h.homes(processes...) {
		return ferry.Standing{}, errNotServing
	}
	return standing, err
}
