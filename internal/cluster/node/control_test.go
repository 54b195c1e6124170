package node

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A node repeats a change at another replica if the first does not answer in time.
func TestARepeatedChangeOfRulesGetsTheFirstAnswer(t *testing.T) {
	g, err := host.Start(host.Config{
		Replica: replica.Config{ID: 1, Members: []uint64{1}, FS: vfs.NewMem(1), Dir: "shard", Logger: slog.New(slog.DiscardHandler)},
		Limits:  func() entry.Tick { return entry.Tick{} }, Stages: host.NewStages(time.Now().UnixNano),
		Applied: func(*shard.Outcome) {}, Withdrawn: func() {}, Starting: func() bool { return false },
		Ask: func(context.Context, host.Question) map[uint64]host.Answer { return nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	h := &held{Group: g, n: &Node{life: t.Context(), clock: refclock.New(refclock.Config{})}}
	h.n.view.Store(&view{})
	source := []byte("{epsilon: 5ms, rules: [{name: r, over: all, processes: [a], when: p.on}]}")
	for _, c := range []struct{ request, ifVersion, want uint64 }{{7, 0, 1}, {8, 1, 2}, {8, 1, 2}, {9, 0, 3}, {9, 0, 3}, {8, 1, 2}, {10, 2, 0}} {
		made, err := h.changeRules(t.Context(), rulesChange{Source: source, IfVersion: c.ifVersion, Request: c.request})
		if made.Version != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("request %d made version %d, not %d: %v", c.request, made.Version, c.want, err)
		}
	}
}
