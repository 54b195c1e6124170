package ferry

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A replica starts no importer until that of its last spell as leader has ended.
func TestAnIdleSessionEndsWithItsImporter(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	var rounds atomic.Int64
	fetch := c.importer.Fetch
	c.importer.Fetch = func(ctx context.Context, home int, q Request) (Reply, error) {
		rounds.Add(1)
		return fetch(ctx, home, q)
	}
	stop := c.run()
	await.Until(t, "the session to be idle", func() bool { return rounds.Load() > 1 })
	stop()
}

// A first request whose reply is lost goes to another replica too. The first has then sent
// other history than the importer has, and gathers only what follows that.
func TestOnlyTheReplicaThatWasHeardContinuesASession(t *testing.T) {
	t.Parallel()
	c, unheard := newCrossing(t, webPairs), NewExporter(0)
	c.save(c.home, frame(event.Stream{Process: c.member(), Incarnation: 1}, 1, 2))
	fetch := c.importer.Fetch
	c.importer.Fetch = func(ctx context.Context, home int, q Request) (Reply, error) {
		if reply, err := unheard.Serve(ctx, c.home.Machine, c.layout, q); q.Round > 0 {
			return reply, err
		}
		return fetch(ctx, home, q)
	}
	q := Request{For: 1, Session: 7}
	if err := c.importer.round(t.Context(), 0, &q); err != nil {
		t.Fatal(err)
	}
	if err := c.importer.round(t.Context(), 0, &q); !errors.Is(err, ErrNoSession) {
		t.Errorf("the second round ends with %v", err)
	}
}
