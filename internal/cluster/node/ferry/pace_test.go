package ferry

import (
	"context"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestRepliesStartSmallAndGrowWhileTheyAreQuick(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	s := event.Stream{Process: c.member()}
	for s.Incarnation = 1; s.Incarnation <= 40; s.Incarnation++ {
		c.save(c.home, bulky(s, 4))
	}
	var sizes []int
	fetch := c.importer.Fetch
	c.importer.Fetch = func(ctx context.Context, home int, q Request) (Reply, error) {
		reply, err := fetch(ctx, home, q)
		for _, data := range reply.Entries {
			sizes = append(sizes, len(data))
		}
		return reply, err
	}
	if _, err := c.importer.copyUnder(t.Context(), 0, places{s.Process: {}}); err != nil || len(sizes) < 2 || sizes[0] > 2*firstRoom {
		t.Errorf("the replies had %v bytes: %v", sizes, err)
	}
	var p pace
	for range 10 {
		p.note(0, p.room(0), quickReply/2, true)
	}
	grown := p.room(0)
	if p.note(0, grown, 3*quickReply, false); grown != historyBytes || p.room(0) != grown/2 {
		t.Errorf("the room grew to %d, and shrank to %d", grown, p.room(0))
	}
}
