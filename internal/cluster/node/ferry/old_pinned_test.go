package ferry

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
)

// lackingRelay has a pair whose match may be ordered through a process of the other shard, and a third member that is paused.
func lackingRelay(t *testing.T) *crossing {
	c := newOldCrossing(t)
	var own []event.Stream
	var relay event.Stream
	for i := 0; len(own) < 3 || relay.Process == ""; i++ {
		if name := fmt.Sprint("web-", i); c.layout.Home(name) == 1 {
			own = append(own, event.Stream{Process: name, Incarnation: 1})
		}
		if name := fmt.Sprint("relay-", i); c.layout.Home(name) == 0 {
			relay = event.Stream{Process: name, Incarnation: 1}
		}
	}
	timed := func(events ...*event.Event) *event.Frame {
		for _, e := range events {
			e.HLC = event.HLC{L: e.Time}
		}
		return frameOf(events...)
	}
	a, b := own[0], own[1]
	receipt := eventAt(b, 2, 2002, 7)
	receipt.Received = []event.Stamp{{Stream: relay, Seq: 1}}
	c.save(c.importer.Group, timed(eventAt(own[2], 1, 1000, 1), eventAt(own[2], 2, 1100, 0)))
	c.save(c.importer.Group, timed(eventAt(a, 1, 1000, 7), eventAt(a, 2, 2000, 8), eventAt(a, 3, 3000, 0)))
	c.save(c.importer.Group, timed(eventAt(b, 1, 1000, 9), receipt, eventAt(b, 3, 3000, 0)))
	return c
}

func TestARelayIsAskedAboutWhileItsCopyWouldStartLongAgo(t *testing.T) {
	t.Parallel()
	// On a slow machine a pair may be too late for questions, so that is tried again.
	await.Until(t, "a pair that waits and is not late", func() bool {
		c := lackingRelay(t)
		im := c.importer
		copies, asks := im.sortLacks(c.layout, newQuestions())
		im.progress.moved = time.Now().Add(-pinnedAfter)
		pinnedCopies, pinnedAsks := im.sortLacks(c.layout, newQuestions())
		if lacks := im.Group.Machine.Lacks(); len(lacks) == 0 || lacks[0].Late >= lateAfter {
			return false
		}
		if len(copies[0]) != 1 || len(asks) != 0 || len(pinnedCopies[0]) != 0 || len(pinnedAsks) != 1 {
			t.Errorf("it copies %v and asks %v, and after a long wait %v and %v", copies, asks, pinnedCopies, pinnedAsks)
		}
		return true
	})
}
