package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestFilesThatCameLaterDeleteNothingAfterARestart(t *testing.T) {
	s := newDiskStory(t, 10<<30)
	s.start()
	s.loadUpTo(50)
	for _, m := range s.members {
		m.stop()
	}
	s.takeAThirdOfEachVolume()
	s.start()
	s.loadUpTo(53)
	s.check("a restart")
}

func sharesAnIndex(dir string) bool {
	names, _ := filepath.Glob(dir + "/shard-0/*/history-*")
	return slices.ContainsFunc(names, func(name string) bool {
		ours, _ := os.Stat(name)
		theirs, _ := os.Stat(strings.Replace(name, "shard-0", "shard-1", 1))
		return os.SameFile(ours, theirs)
	})
}

func TestARestoredNodeStoresTheCommonHistoryOfASplitOnce(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("files are shared only on Linux")
	}
	const saved = 2 << 20
	members := plan(t, 3, 0, strings.Replace(oneEdge, "[a, b]", "[a, b], [c, d]", 1))
	for i, m := range members {
		// Each then ends its segments at other entries.
		m.config.FS, m.config.Disk = vfs.OS{}, uint64(4+3*i)*saved
	}
	m := startAll(members)[0]
	for seq := 0; seq < saved/1000; seq += 20 {
		m.send(bulky("a", seq+1, seq+20, 1000))
	}
	m.change(node.Change{Add: newcomers(t, members, 1)[0].config.Address})
	both := restored(t, takeBackup(t, clientOf(members), backup.Options{}), 1)
	if linked := vfs.Linked(both[0].config.Dir); linked < saved/2 {
		t.Errorf("%d bytes of %d are stored once", linked, saved)
	}
	if !sharesAnIndex(both[0].config.Dir) {
		t.Error("each index is stored twice")
	}
	if got, want := startAll(both)[0].events("a"), m.events("a"); got != want || strings.Count(got, "\n") != 2100 {
		t.Errorf("it has %d bytes of events, and the source %d", len(got), len(want))
	}
}

func TestARefilledNodeStoresTheCommonHistoryOfASplitOnce(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("files are shared only on Linux")
	}
	const saved = 2 << 20
	members := plan(t, 3, 0, strings.Replace(oneEdge, "[a, b]", "[a, b], [c, d]", 1))
	for _, m := range members {
		m.config.FS, m.config.Disk = vfs.OS{}, 4*saved
	}
	m := startAll(members)[0]
	for seq := 0; seq < saved/1000; seq += 100 {
		m.send(bulky("a", seq+1, seq+100, 1000))
	}
	m.change(node.Change{Add: newcomers(t, members, 1)[0].config.Address})
	roster := m.roster()
	both := members[slices.IndexFunc(members, func(m *member) bool { return roster.Held(roster.ID(m.config.Address)) == 2 })]
	both.stop()
	for shard := range 2 {
		if err := os.RemoveAll(fmt.Sprint(both.config.Dir, "/shard-", shard)); err != nil {
			t.Fatal(err)
		}
	}
	startAll([]*member{both})
	await.Until(t, "its two shards to share their logs", func() bool { return vfs.Linked(both.config.Dir) >= saved/2 })
	await.Until(t, "its two shards to share an index", func() bool { return sharesAnIndex(both.config.Dir) })
	both.stop()
	if kept := strings.Count(startAll([]*member{both})[0].events("a"), "\n"); kept != 2100 {
		t.Errorf("after a restart it has %d events", kept)
	}
}
