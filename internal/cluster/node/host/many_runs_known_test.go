package host

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestARequestOfManyRunsTakesFewCommits(t *testing.T) {
	t.Parallel()
	const runs = 100
	bug, g := knownbug.Open(t, "many-runs-time-out"), startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {})
	commit(t, g, pairRules)
	var frames []event.Frame
	for i := range uint64(runs) {
		var e event.Encoder
		e.Add(&event.Event{Stream: event.Stream{Process: "a", Incarnation: i + 1}, Seq: 1, Time: int64(i+1) * 1e9, HasState: true})
		frames = append(frames, e.Cut(nil))
	}
	before := g.Replica.Status().Applied
	if err := g.Save(t.Context(), frames, func(Rival) {}); err != nil {
		t.Fatal(err)
	}
	if entries := g.Replica.Status().Applied - before; entries > runs/2 {
		bug.Shows("it took %d entries, one after another", entries)
	}
}
