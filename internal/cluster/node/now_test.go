package node_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// The follower is held up between two tries, while the nodes start and decide more.
func TestAFollowerFromNowMissesNothingThatStartingNodesDecide(t *testing.T) {
	t.Parallel()
	members, edge := startAll(plan(t, 3, 2, twoEdges)), edgeIn(t, 1)
	reader, violated := members[0], client.Query{Status: "violated"}
	reader.send(clashing(edge, 1, 3))
	old, _ := reader.verdicts(violated)
	var disks []vfs.FS
	for _, m := range members {
		disks = append(disks, m.config.FS.(*vfs.Mem).Crash())
	}
	stopAll(members)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var all, got []string
	restart := sync.OnceFunc(func() {
		for i, m := range members {
			m.config.FS = disks[i]
		}
		startAll(members)
		reader.send(clashing(edge, 4, 9))
		_, all = reader.verdicts(violated)
		time.AfterFunc(20*time.Second, cancel)
	})
	follower := client.Query{Status: "violated", After: api.Now, Follow: true, Left: func(string, error) { restart() }}
	err := reader.Verdicts(ctx, follower, func(line []byte) error {
		_, cursor, err := jsonl.ParseVerdict(line)
		if got = append(got, cursor); cursor == all[len(all)-1] {
			cancel()
		}
		return err
	})
	if want := all[len(old):]; len(old) == 0 || len(want) == 0 || !slices.Equal(got, want) || !errors.Is(err, context.Canceled) {
		t.Errorf("after %d old verdicts, got %q, %v; want %q", len(old), got, err, want)
	}
}
