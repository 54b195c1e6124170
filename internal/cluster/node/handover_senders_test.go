package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/sdk"
)

func TestASenderThatKnowsOneNodeIsSavedAtEachStepOfAnUpgrade(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(rolloutTowers)))
	var senders []*sdk.Process
	for _, address := range addresses(members) {
		p, err := sdk.Connect([]string{address}, "at "+address)
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		senders = append(senders, p)
	}
	for step, m := range members {
		m.replaceJudge(shard.NextJudge)
		for i, p := range senders {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			err := errors.Join(p.Set(sdk.Int("step", int64(step))), p.Flush(ctx))
			if cancel(); err != nil {
				t.Fatalf("with %d nodes upgraded, the sender of node %d gets %v", step+1, i, err)
			}
		}
	}
}
