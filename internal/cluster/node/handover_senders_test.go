package node_test

import (
	"context"
	"errors"
	"strings"
	"syscall"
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

func TestVerdictsGoOnInAnUpgradeWhileOneDiskRefusesWrites(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 1)
	r.members[0].replaceJudge(shard.NextJudge)
	r.members[1].disk().SetFault(func(op, name string) error {
		if op == "write" && strings.Contains(name, "/log/") {
			return syscall.ENOSPC
		}
		return nil
	})
	r.members[1].awaitReason("cannot write the log")
	r.flows("with one sound node of each release")
	r.members[1].disk().SetFault(nil)
	r.end()
}
