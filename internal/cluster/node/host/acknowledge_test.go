package host

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func heartbeat(seq uint64) []event.Frame {
	var e event.Encoder
	e.Add(&event.Event{Stream: event.Stream{Process: "a", Incarnation: 1}, Seq: seq, Time: int64(seq)})
	return []event.Frame{e.Cut(nil)}
}

func TestSavingGoesOnWhileTheJudgeIsStuckUntilItIsTooFarBehind(t *testing.T) {
	t.Parallel()
	var judge sync.Mutex
	g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {
		judge.Lock()
		defer judge.Unlock()
	})
	defer g.Close()
	commit(t, g, someRules)
	await.Until(t, "the replica to serve", g.Serving)
	if err := g.Save(t.Context(), heartbeat(1), func(Rival) {}); err != nil {
		t.Fatal(err)
	}

	judge.Lock()
	release := sync.OnceFunc(judge.Unlock)
	defer release()
	saved, err := uint64(1), error(nil)
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		if err = g.Save(t.Context(), heartbeat(saved+1), func(Rival) {}); err == nil {
			saved++
		}
	}
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeOverloaded || saved < 5 || g.JudgeLag() < maxJudgeLag {
		t.Fatalf("after %d events, with the judge %v behind: %v", saved, g.JudgeLag(), err)
	}
	soon, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if g.Barrier(soon) == nil {
		t.Error("a read would not have waited for the acknowledged events")
	}

	release()
	if err := g.Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}
	if info, _ := g.Machine.Process("a"); info.Events != saved {
		t.Errorf("%d events were acknowledged, and %d are saved", saved, info.Events)
	}
	if err := g.Save(t.Context(), heartbeat(saved+1), func(Rival) {}); err != nil {
		t.Error(err)
	}
}
