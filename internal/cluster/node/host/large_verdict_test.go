package host

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAWitnessOfAnySizeIsSaved(t *testing.T) {
	t.Parallel()
	var list event.ListBuilder
	for i := range 120 {
		_ = list.Add(event.Value{Kind: event.String, Text: fmt.Sprintf("%01000d", i)})
	}
	state, err := event.NewState(event.Field{Name: "keys", Value: list.Value()})
	if err != nil {
		t.Fatal(err)
	}
	// The first is the largest that a batch spells, and the second is more than an entry holds.
	for _, members := range []int{130, 145} {
		g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {})
		commit(t, g, func(b *entry.Builder) {
			b.Rules(entry.Rules{Version: 1, Source: fmt.Appendf(nil, "{epsilon: 5ms, rules: [{name: r, over: all, processes: ['p*'], size: %d, when: has(p.keys)}]}", members)})
		})
		for seq := uint64(1); seq <= 2; seq++ {
			for i := range members {
				var e event.Encoder
				e.Add(&event.Event{Stream: event.Stream{Process: fmt.Sprint("p", i), Incarnation: 1}, Seq: seq, Time: int64(seq) * 10e9, HasState: seq == 1, State: state})
				commit(t, g, func(b *entry.Builder) { b.Frame(new(e.Cut(nil)), 0, nil) })
			}
		}
		await.Until(t, "the witness to be saved", func() bool { return g.Saved() > 0 })
		if v, err := g.Machine.Batch(0, 1, batchBytes); err != nil || (len(v.Data) > 14<<20) != (members == 130) {
			t.Errorf("the batch of %d members takes %d bytes: %v", members, len(v.Data), err)
		}
		_ = g.Close()
	}
}

func TestABatchThatCannotBeProposedIsReportedOnceAndUntilOneIs(t *testing.T) {
	var log strings.Builder
	g := &Group{cfg: Config{Replica: replica.Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}}}
	g.batchFailure.Store(new(""))
	for i, err := range []error{replica.ErrNoLeader, replica.ErrTooLarge, replica.ErrTooLarge, nil} {
		if g.noteBatchFailure(err); (g.BatchFailure() != "") != (i == 1 || i == 2) {
			t.Errorf("after %v it says %q", err, g.BatchFailure())
		}
	}
	if strings.Count(log.String(), "cannot save its verdicts") != 1 {
		t.Errorf("it logged %q", log.String())
	}
}
