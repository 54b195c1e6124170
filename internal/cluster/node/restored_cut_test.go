package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

// One holder of a restored parent hears of the split, but cannot reach the newer nodes to rule on it. Its fellows can.
func TestAHolderThatCannotReachTheNewerNodesAcknowledgesNothingThatTheChildLacks(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	m, logged := older[0], len(older[1].log.String())
	m.config.DialVia = map[string]string{}
	for _, other := range newer {
		m.config.DialVia[other.config.Address] = plan(t, 1, 0, ring(8))[0].config.Address
	}
	restoreTrusting(older, newer)
	await.Until(t, "a fellow to take the roster", func() bool { return strings.Contains(older[1].log.String()[logged:], "shards=2") })
	var senders sync.WaitGroup
	var acknowledged [8]int
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for i := range acknowledged {
		senders.Go(func() {
			for seq := 1; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if m.sending(strings.Replace(line(fmt.Sprint("t", i), seq, 20+seq), `"seq"`, `"incarnation":9,"seq"`, 1))(ctx) == nil {
					acknowledged[i]++
					seq++
				}
			}
		})
	}
	senders.Wait()
	await.Until(t, "the parent to part again", func() bool { r := older[1].roster(); return len(r.Shards) > 1 && r.Shards[1].Lost > 0 })
	for i := range acknowledged {
		if kept := strings.Count(older[1].events(fmt.Sprint("t", i)), `"incarnation":9`); kept < acknowledged[i] {
			t.Errorf("%d events of t%d are kept, of %d that were acknowledged", kept, i, acknowledged[i])
		}
	}
}
