package host

import (
	"context"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// sameMoment returns frames of so many states, which are all within epsilon of any other such.
func sameMoment(process string, states int) (frames []event.Frame) {
	var e event.Encoder
	state, _ := event.NewState(event.Field{Name: "n", Value: event.Value{Kind: event.Int}})
	for seq := 1; seq <= states; seq++ {
		e.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: uint64(seq), Time: 1_790_000_000e9 + int64(seq), HasState: true, State: state})
		if e.Full() || seq == states {
			frames = append(frames, e.Cut(nil))
		}
	}
	return frames
}

func TestACostlyRuleHoldsUpNeitherAnEntryNorARead(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow under the race detector to share the machine")
	}
	t.Parallel()
	g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {})
	defer g.Close()
	commit(t, g, func(b *entry.Builder) {
		b.Rules(entry.Rules{Version: 1, Source: []byte(`
epsilon: 5ms
rules:
  - {name: cheap, over: all, processes: [c], when: p.on}
  - {name: costly, over: pairs, processes: [a, b], when: "string(a.n).startsWith(string(b.n + 1))"}`)})
	})
	// Its work would take minutes.
	commit(t, g, func(b *entry.Builder) {
		for _, f := range append(sameMoment("a", 30_000), sameMoment("b", 30_000)...) {
			b.Frame(&f, 0, nil)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := g.Commit(ctx, g.Build(func(b *entry.Builder) { b.Steps(1 << 30) }), func(*shard.Outcome) {}); err != nil {
		t.Fatalf("an entry that grants steps without end: %v", err)
	}
	await.Until(t, "the rule to be named", func() bool { return len(g.Machine.Slow()) > 0 })
	if err := g.Drain(ctx); err != nil || !g.Machine.Backlog() {
		t.Errorf("a read waited for the costly rule: %v", err)
	}
}
