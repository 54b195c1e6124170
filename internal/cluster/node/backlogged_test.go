package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Only the node that leads sends alerts.
func TestALeaderLeadsControlThoughABacklogEndsItsReadiness(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	g, err := host.Start(host.Config{
		Lineage: []int{controlShard},
		Replica: replica.Config{ID: 1, Members: []uint64{1}, FS: vfs.NewMem(1), Dir: "shard", Logger: slog.New(slog.DiscardHandler)},
		Limits:  func() entry.Tick { return entry.Tick{} }, Stages: host.NewStages(time.Now().UnixNano),
		Withdrawn: func() {}, Starting: func() bool { return false },
		Ask: func(context.Context, host.Question) map[uint64]host.Answer { return nil },
		Applied: func(*shard.Outcome) {
			if slow.Load() {
				ctxtime.Sleep(t.Context(), 100*time.Millisecond)
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.Close() })
	n := &Node{life: t.Context(), clock: refclock.New(refclock.Config{})}
	h := &held{Group: g, n: n}
	n.view.Store(&view{held: []*held{h}})
	await.Until(t, "the election", g.Leads)
	if n.LeadsControl() {
		t.Error("it leads before it serves")
	}
	if _, err := h.changeRules(t.Context(), rulesChange{Request: 1, Source: []byte("{epsilon: 5ms, rules: [{name: r, over: all, processes: [a], when: p.on}]}")}); err != nil {
		t.Fatal(err)
	}
	await.Until(t, "it to be ready", g.Ready)
	slow.Store(true)
	await.Until(t, "the backlog to end its readiness", func() bool {
		_ = g.Replica.Propose(g.Build(func(b *entry.Builder) { b.Put(entry.Put{Key: "work"}) })) // A full backlog may refuse it.
		return !g.Ready()
	})
	if !n.LeadsControl() {
		t.Errorf("it has given up control, and is %+v", g.Replica.Status())
	}
	await.Until(t, "a backlog that outlasts the wait for a duty", func() bool {
		_ = g.Replica.Propose(g.Build(func(b *entry.Builder) { b.Put(entry.Put{Key: "work"}) }))
		return g.JudgeLag() > dutyWait
	})
	time.AfterFunc(dutyWait+100*time.Millisecond, func() { slow.Store(false) })
	if err := n.Put(t.Context(), "turn", nil, 0); err != nil {
		t.Errorf("a write does not wait for the backlog: %v", err)
	}
}
