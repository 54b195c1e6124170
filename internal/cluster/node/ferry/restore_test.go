package ferry

import (
	"context"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A restore from archives of different moments can leave a copy ahead of its home.

func (c *crossing) awaitCopy(s event.Stream, lastSeq uint64) {
	c.t.Helper()
	await.Until(c.t, "the copy to reach its home's end", func() bool {
		info, _ := c.importer.Group.Machine.Process(s.Process)
		return info.Incarnation == s.Incarnation && info.NextSeq == lastSeq+1
	})
}

// restored gives the home a stream's first 3 events, and the copy 6.
func restored(t *testing.T) (*crossing, event.Stream) {
	c := newCrossing(t, webPairs)
	s := event.Stream{Process: c.member(), Incarnation: 1}
	c.save(c.home, frame(s, 1, 3))
	c.save(c.importer.Group, frame(s, 1, 6))
	return c, s
}

func TestACopyGoesOnInTheMiddleOfAResentFrame(t *testing.T) {
	t.Parallel()
	t.Run("from history", func(t *testing.T) {
		c, s := restored(t)
		c.save(c.home, frame(s, 4, 9))
		c.run()
		c.awaitCopy(s, 9)
	})
	t.Run("as it is saved", func(t *testing.T) {
		c, s := restored(t)
		q := Request{For: 1, Session: 7, Behind: places{s.Process: {}}}
		for round := range 3 {
			if err := c.importer.round(t.Context(), 0, &q); err != nil {
				t.Fatal(err)
			}
			if round == 0 {
				c.save(c.home, frame(s, 4, 9))
			}
		}
		c.awaitCopy(s, 9)
	})
}

// The home's history may be more than a reply holds, so it must not be read again from its start.
func TestACopyThatIsAheadGoesOnWithTheNextIncarnation(t *testing.T) {
	t.Parallel()
	c, s := restored(t)
	s.Incarnation++
	c.save(c.home, frame(s, 1, 2))
	c.importer.Fetch = func(ctx context.Context, _ int, q Request) (Reply, error) {
		reply, err := c.exporter.Serve(ctx, c.home.Machine, c.layout, q)
		for _, data := range reply.Entries {
			var d entry.Decoder
			err = d.Open(data)
			if f, ok := d.Next().(*entry.Frame); ok && f.Stream != s {
				t.Errorf("the home sends %v again", f.Stream)
			}
		}
		return reply, err
	}
	c.run()
	c.awaitCopy(s, 2)
}

func TestACopyThatIsAheadIsSealedByItsHomesSilence(t *testing.T) {
	t.Parallel()
	c, s := restored(t)
	overdue := []entry.Silence{{Process: s.Process, Incarnation: 1, NextSeq: 7, For: time.Hour}}
	sealed := func() bool {
		if err := c.importer.settle(t.Context(), 0, Inquiry{Overdue: overdue}); err != nil {
			t.Fatal(err)
		}
		home, _ := c.home.Machine.Process(s.Process)
		copied, _ := c.importer.Group.Machine.Process(s.Process)
		if home.Sealed != copied.Sealed {
			t.Fatalf("the home has %+v, and the copy %+v", home, copied)
		}
		return copied.Sealed
	}
	if sealed() {
		t.Fatal("it is sealed before its time")
	}
	if overdue[0].For = 0; !sealed() {
		t.Error("it is still waited for")
	}
}
