package host

import (
	"context"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAResendThatIsFoundSavedAfterItsDeadlineIsAcknowledged(t *testing.T) {
	t.Parallel()
	g := startAlone(t, vfs.NewMem(1), false, func(*shard.Outcome) {})
	defer g.Close()
	commit(t, g, someRules)
	await.Until(t, "the replica to serve", g.Serving)
	if err := g.Save(t.Context(), heartbeat(1), func(Rival) {}); err != nil {
		t.Fatal(err)
	}
	if err := g.Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}
	overdue, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for range 30 {
		if err := g.Save(overdue, heartbeat(1), func(Rival) {}); err != nil {
			t.Fatal(err)
		}
	}
}
