package ferry

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A session that is up to date moves megabytes in one commit. One that is behind must move no less, or it may never catch up.
func TestHistoryIsCopiedInFewRoundTrips(t *testing.T) {
	t.Parallel()
	const processes, states, mebibytes = 69, 4, 69 * 4 * 15 >> 10
	bug, c := knownbug.Sometimes(t, "copies-never-catch-up"), newCrossing(t, webPairs)
	// An entry takes a round trip of its own unless the log had it before the last was applied.
	var trips, logged atomic.Uint64
	first := entry.Rules{Version: 1, Source: c.home.Machine.Rules().Source, Placement: c.layout.Marshal()}
	c.importer.Group = c.start(1, first, func(o *shard.Outcome) {
		if len(o.Frames) > 0 && o.Index > logged.Load() {
			trips.Add(1)
			logged.Store(c.importer.Group.Replica.Status().Last)
		}
	})
	var streams []event.Stream
	for i := 0; len(streams) < processes; i++ {
		if s := (event.Stream{Process: fmt.Sprint("web-", i), Incarnation: 1}); c.layout.Home(s.Process) == 0 {
			streams = append(streams, s)
			c.save(c.home, bulky(s, states))
		}
	}
	c.run()
	for _, s := range streams {
		c.awaitCopy(s, states)
	}
	if trips.Load() > 2*mebibytes+2 {
		bug.Shows("%d MiB take %d commits, one after another", mebibytes, trips.Load())
	}
}
