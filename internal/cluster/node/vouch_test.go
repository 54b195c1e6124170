package node_test

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAReplicaThatGoesWrongWhileItRunsGivesOutNoWrongVerdict(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 1, ring(3))
	for _, m := range members {
		m.config.Retain = time.Second // which brings a checkpoint soon
	}
	odd := startAll(members)[0]
	name := path.Join(odd.config.Dir, "shard-0", "checkpoint")
	right, wrong := []byte("a.channel == b.channel"), []byte("a.channel != b.channel")
	await.Until(t, "a checkpoint with the rules", func() bool {
		saved, _ := vfs.ReadSealed(odd.config.FS, name)
		return bytes.Contains(saved, right)
	})
	for _, m := range members {
		m.stop()
		m.config.Retain = 0
	}
	// It agrees with the others until there is something to judge.
	saved, err := vfs.ReadSealed(odd.config.FS, name)
	if err == nil {
		err = vfs.WriteFile(odd.config.FS, name, vfs.Seal(bytes.ReplaceAll(saved, right, wrong)))
	}
	if err != nil {
		t.Fatal(err)
	}
	followed := follow(t, addresses(startAll(members)[:1]), client.Query{})
	members[1].send(line("t0", 1, 1) + line("t1", 1, 2) + line("t0", 2, 1) + line("t1", 2, 2) + line("t0", 3, 7) + line("t1", 3, 7) + line("t0", 4, 7) + line("t1", 4, 7))
	await.Until(t, "a violation", func() bool { return len(followed()) > 0 })
	if got := followed()[0]; got.From != origin+3e9 {
		t.Errorf("the follower got %+v, though the channels are the same only from the third second", got)
	}
	odd.awaitLog("so it is copying theirs")
}
