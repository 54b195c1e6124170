package node_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// A holder is away while the others take the newer roster. Senders reach it before gossip does, and before the parent has parted again.
func TestAHolderThatMissedTheNewerRosterAcknowledgesNothingOfTheChilds(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "late-archive-loses-events")
	older, newer := splitSince(t)
	m := older[0]
	restoreToNewerRoster(t, older[1:], newer)
	stopAll(newer)
	time.Sleep(time.Second)
	restoreTrusting(older[:1], nil)
	var senders sync.WaitGroup
	for i := range 8 {
		senders.Go(func() {
			if err := m.settle(m.sending(lines(fmt.Sprint("t", i), 3, 23))); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(time.Second)
	restoreTrusting(nil, newer)
	senders.Wait()
	await.Until(t, "the parent to part again", func() bool {
		r := m.roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	if got := strings.Count(m.holdings(8), "\n"); got != 8*23 {
		bug.Shows("%d events are kept, of %d that were acknowledged", got, 8*23)
	}
}
