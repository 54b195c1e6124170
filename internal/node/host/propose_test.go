package host

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/await"
	"github.com/skewmon/skewmon/internal/replica"
	"github.com/skewmon/skewmon/internal/shard"
	"github.com/skewmon/skewmon/internal/shard/entry"
	"github.com/skewmon/skewmon/internal/vfs"
)

// A restarted leader applies entries all the time, and yet refuses every frame.
func TestLogTimeStandsStillWhileALeaderReplaysItsLog(t *testing.T) {
	const entries, each = 100, 20 * time.Millisecond
	disk := vfs.NewMem(1)
	start := func(applied func(*shard.Outcome)) *Group {
		g, err := Start(Config{
			Replica: replica.Config{ID: 1, Members: []uint64{1}, FS: disk, Dir: "shard", CheckpointEvery: time.Hour},
			Limits:  func() entry.Tick { return entry.Tick{} }, Stages: NewStages(time.Now().UnixNano), Applied: applied, Withdrawn: func() {},
		})
		if err != nil {
			t.Fatal(err)
		}
		return g
	}
	save := func(g *Group) {
		rules := entry.Rules{Version: 1, Source: []byte("epsilon: 5ms\nrules: [{name: r, over: all, processes: [a], when: p.on}]")}
		if err := g.Commit(t.Context(), g.Build(func(b *entry.Builder) { b.Rules(rules) }), func(*shard.Outcome) {}); err != nil {
			t.Fatal(err)
		}
	}
	began := time.Now()
	g := start(func(*shard.Outcome) {})
	for range entries {
		save(g)
	}
	disk = disk.Crash()
	_ = g.Close()
	worked := time.Since(began)

	var replayed atomic.Int64
	g = start(func(*shard.Outcome) {
		if replayed.Add(1) <= entries {
			time.Sleep(each)
			began = time.Now()
		}
	})
	defer g.Close()
	await.Until(t, "the replica to serve", g.Serving)
	save(g)
	age := g.Machine.Usage().Age
	if worked += time.Since(began); age > worked+longestTick {
		t.Errorf("%v of log time passed, though the shard could save for only %v", age, worked)
	}
}
