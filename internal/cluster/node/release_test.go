package node_test

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// loglessDisk keeps every replica from starting.
type loglessDisk struct{ vfs.FS }

func (d loglessDisk) Open(name string) (vfs.File, error) {
	if strings.Contains(name, "/log/") {
		return nil, errors.New("the log is out of reach")
	}
	return d.FS.Open(name)
}

// Until then the old binary may be put back, and the next upgrade must wait for every node again.
func TestAFolderCountsAsUpgradedOnlyOnceItsShardHasRun(t *testing.T) {
	t.Parallel()
	members := openKilled(t, "second/expiring").members
	m := members[0]
	disk := m.disk()
	marked := func() bool { return slices.Contains(disk.Names(), path.Join(m.config.Dir, "release")) }
	m.config.FS = loglessDisk{disk}
	for _, each := range members {
		each.start()
	}
	m.awaitReason("the log is out of reach")
	if m.stop(); marked() {
		t.Error("the folder is marked, though the earlier release can still run on it")
	}
	m.config.FS = disk
	m.start()
	await.Until(t, "the mark", marked)
}
