package host

import (
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func firstFrames(incarnations ...uint64) (frames []event.Frame) {
	for _, n := range incarnations {
		var e event.Encoder
		e.Add(&event.Event{Stream: event.Stream{Process: "a", Incarnation: n}, Seq: 1, Time: int64(n%1e6) * 1e9, HasState: true})
		frames = append(frames, e.Cut(nil))
	}
	return frames
}

func TestARequestOfManyRunsTakesFewCommits(t *testing.T) {
	t.Parallel()
	const runs = mostRestarts + 100
	var withFrames atomic.Int64
	g := startAlone(t, vfs.NewMem(1), false, func(o *shard.Outcome) { withFrames.Add(int64(min(len(o.Frames), 1))) })
	commit(t, g, pairRules)
	var frames []event.Frame
	for n := uint64(1); n <= runs; n++ {
		frames = append(frames, firstFrames(n, n)[n%2:]...)
	}
	for range 2 {
		if err := g.Save(t.Context(), frames, func(Rival) {}); err != nil {
			t.Fatal(err)
		}
	}
	if entries := withFrames.Load(); entries > runs/4 {
		t.Errorf("it took %d entries, one after another", entries)
	}
	for _, f := range frames {
		if _, saved := g.Machine.WasSaved(f.Stream, 1); !saved {
			t.Fatalf("incarnation %d is not saved", f.Incarnation)
		}
	}
}

func TestNoIncarnationIsSavedAfterOneThatIsRefused(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*event.Frame){
		"malformed": func(f *event.Frame) { f.Body = f.Body[:1] },
		"skipped":   func(f *event.Frame) { f.Seq = 2 },
		"sealed":    func(f *event.Frame) { f.Incarnation = 15 },
		"too high":  func(f *event.Frame) { f.Incarnation = math.MaxUint64 },
	} {
		t.Run(name, func(t *testing.T) {
			g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {})
			commit(t, g, pairRules)
			const bad = 3
			frames := firstFrames(10, 20, 30, 40, 50, 60)
			spoil(&frames[bad])
			err := g.Save(t.Context(), frames, func(Rival) {})
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.At.Stream != frames[bad].Stream {
				t.Errorf("got %+v", err)
			}
			for i, f := range frames {
				if _, saved := g.Machine.WasSaved(f.Stream, 1); saved != (i < bad) {
					t.Errorf("incarnation %d is saved: %t", f.Incarnation, saved)
				}
			}
		})
	}
}
