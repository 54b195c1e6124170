package node_test

import (
	"context"
	"net/url"
	"regexp"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestACursorFromAFutureThatARestoreHasLostIsRefused(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, twoEdges))
	// One reads the shard from its own replica, and the other from afar.
	readers, edge := []*member{holders(members, 1)[0], holders(members, 0)[0]}, edgeIn(t, 1)
	newest := func() (cursor string, count int) {
		_, cursors := readers[0].verdicts(client.Query{Status: "violated"})
		return cursors[len(cursors)-1], len(cursors)
	}
	readers[0].send(clashing(edge, 1, 4))
	kept, before := newest()
	stopAll(members)
	backups := map[*member]*vfs.Mem{}
	for _, m := range members {
		backups[m] = m.disk().Crash()
	}
	startAll(members)[0].send(clashing(edge, 5, 8))
	last, _ := newest()
	lost := []string{last, readers[0].firstCursor(api.Now), readers[1].firstCursor(api.Now)}
	stopAll(members)
	for _, m := range members {
		m.config.FS = backups[m]
	}
	startAll(members)[0].send(clashing(edge, 5, 20))
	_, all := newest()

	for _, m := range readers {
		for _, cursor := range lost {
			err := m.settle(func(ctx context.Context) error {
				return m.Verdicts(ctx, client.Query{After: cursor}, func([]byte) error { return nil })
			})
			if got := refusal(t, err); got.Code != api.CodeConflict {
				t.Errorf("a read after %s gives %v", cursor, got)
			}
		}
		if got := refusal(t, m.settle(m.request("GET", "/v1/explain?cursor="+url.QueryEscape(last), ""))); got.Code != api.CodeNotFound {
			t.Errorf("the lost verdict's explanation gives %v", got)
		}
		// The second is as earlier releases gave it.
		for _, cursor := range []string{kept, regexp.MustCompile(`~[0-9a-z]+`).ReplaceAllString(kept, "")} {
			if rest, _ := m.verdicts(client.Query{Status: "violated", After: cursor}); len(rest) != all-before {
				t.Errorf("after %s come %d violations, want %d", cursor, len(rest), all-before)
			}
		}
	}
}
