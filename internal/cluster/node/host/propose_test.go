package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func startAlone(t *testing.T, disk vfs.FS, starting bool, applied func(*shard.Outcome)) *Group {
	t.Helper()
	g, err := Start(Config{
		Replica: replica.Config{ID: 1, Members: []uint64{1}, FS: disk, Dir: "shard", CheckpointEvery: time.Hour},
		Limits:  func() entry.Tick { return entry.Tick{} }, Stages: NewStages(time.Now().UnixNano),
		Applied: applied, Withdrawn: func() {}, Starting: func() bool { return starting },
		Ask: func(context.Context, Question) map[uint64]Answer { return nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func commit(t *testing.T, g *Group, add func(*entry.Builder)) {
	t.Helper()
	if err := g.Commit(t.Context(), g.Build(add), func(*shard.Outcome) {}); err != nil {
		t.Fatal(err)
	}
}

func someRules(b *entry.Builder) {
	b.Rules(entry.Rules{Version: 1, Source: []byte("epsilon: 5ms\nrules: [{name: r, over: all, processes: [a], when: p.on}]")})
}

// A restarted leader applies entries all the time, and yet refuses every frame.
func TestLogTimeStandsStillWhileALeaderReplaysItsLog(t *testing.T) {
	t.Parallel()
	const entries, each = 100, 20 * time.Millisecond
	disk, began := vfs.NewMem(1), time.Now()
	g := startAlone(t, disk, false, func(*shard.Outcome) {})
	for range entries {
		commit(t, g, someRules)
	}
	disk = disk.Crash()
	_ = g.Close()
	worked, replayed := time.Since(began), 0

	g = startAlone(t, disk, false, func(*shard.Outcome) {
		if replayed++; replayed <= entries {
			time.Sleep(each)
			began = time.Now()
		}
	})
	defer g.Close()
	await.Until(t, "the replica to serve", g.Serving)
	commit(t, g, someRules)
	age := g.Machine.Usage().Age
	if worked += time.Since(began); age > worked+longestTick {
		t.Errorf("%v of log time passed, though the shard could save for only %v", age, worked)
	}
}

func TestOnANodeThatIsStartingLogTimeRunsOnlyWhileFramesCome(t *testing.T) {
	t.Parallel()
	var applied atomic.Int64
	g := startAlone(t, vfs.NewMem(1), true, func(*shard.Outcome) { applied.Add(1) })
	defer g.Close()
	commit(t, g, someRules)
	await.Until(t, "a second of ticks", func() bool { return g.Serving() && applied.Load() > int64(time.Second/tickEvery) })
	if age := g.Machine.Usage().Age; age > stalledAfter {
		t.Errorf("%v of log time passed", age)
	}
	var e event.Encoder
	e.Add(&event.Event{Stream: event.Stream{Process: "a", Incarnation: 1}, Seq: 1})
	frame := e.Cut(nil)
	await.Until(t, "log time to run", func() bool {
		commit(t, g, func(b *entry.Builder) { b.Frame(&frame, 0, nil) })
		return g.Machine.Usage().Age > 2*stalledAfter
	})
}

// The judge applies entries all the time, and yet is so far behind that every frame is refused.
func TestLogTimeStandsStillWhileTheJudgeIsTooFarBehind(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {
		if slow.Load() {
			time.Sleep(tickEvery)
		}
	})
	defer g.Close()
	commit(t, g, someRules)
	await.Until(t, "the replica to serve", g.Serving)
	before, began := g.Machine.Usage().Age, time.Now()
	slow.Store(true)
	for range 1000 {
		if err := g.Replica.Propose(g.Build(someRules)); err != nil {
			t.Fatal(err)
		}
	}
	await.Until(t, "refusals", func() bool { return g.JudgeLag() > maxJudgeLag })
	open := time.Since(began)
	await.Until(t, "a second more of them", func() bool { return g.JudgeLag() > maxJudgeLag+time.Second })
	slow.Store(false)
	resumed := time.Now()
	commit(t, g, someRules)
	age := g.Machine.Usage().Age - before
	if open += time.Since(resumed); age > open+2*longestTick {
		t.Errorf("%v of log time passed, though the shard took frames for only %v", age, open)
	}
}
