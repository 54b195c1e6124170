package host

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestBatchesAreBoundedAndAreProposedAgainIfNoneIsSaved(t *testing.T) {
	t.Parallel()
	b := batcher{patience: commitRetry}
	for i, step := range []struct {
		saved, after uint64
		now          time.Duration
		room         bool
	}{
		{0, 0, time.Hour, true},
		{0, 10, time.Hour, true},
		{0, 20, time.Hour + commitRetry, false},
		{10, 20, time.Hour + time.Minute, true},
		{10, 10, time.Hour + 2*time.Minute, true},
		{50, 50, time.Hour + 2*time.Minute, true},
	} {
		after, room := b.next(step.saved, step.now)
		if after != step.after || room != step.room {
			t.Fatalf("at step %d the next batch begins after %d, and room is %t", i, after, room)
		}
		if room {
			b.flights = append(b.flights, flight{after + 10, mostInFlight / 2})
		}
	}
}

func TestABurstOfVerdictsIsSavedInParts(t *testing.T) {
	t.Parallel()
	g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {})
	defer g.Close()
	const matches, padding = 2000, 1000
	commit(t, g, func(b *entry.Builder) {
		b.Rules(entry.Rules{Version: 1, Source: []byte("{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.x == b.x}]}")})
		for _, process := range []string{"a", "b"} {
			var e event.Encoder
			for seq := uint64(1); seq <= matches; seq++ {
				state, _ := event.NewState(
					event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: seq}},
					event.Field{Name: "y", Value: event.Value{Kind: event.String, Text: string(make([]byte, padding))}})
				e.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: int64(seq) * 1e9, HasState: true, State: state})
				b.Frame(new(e.Cut(nil)), 0, nil)
			}
		}
	})
	await.Until(t, "all verdicts to be saved", func() bool {
		_, last := g.Machine.Verdicts().Bounds()
		return last >= matches-1 && !g.Machine.Backlog() && g.Saved() == last
	})
	if v, err := g.Machine.Batch(0, g.Saved(), batchBytes); err != nil || len(v.Data) > 2*batchBytes || v.Last > g.Saved()/8 {
		t.Errorf("the first batch takes %d bytes for %d of %d verdicts: %v", len(v.Data), v.Last, g.Saved(), err)
	}
}
