package node_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// The fourth release stores its roster at a start only if the two files differ. It then leaves out Unstarted, which it does not know.
func TestAnyReleaseStoresARestoredRosterAgainUntilTheClusterHasRun(t *testing.T) {
	t.Parallel()
	members := restored(t, takeBackup(t, startAll(plan(t, 1, 1, ring(3)))[0].Client, backup.Options{}), 3)
	lacksSpare := func() bool {
		_, err := os.Stat(filepath.Join(members[0].config.Dir, "roster.spare"))
		return errors.Is(err, fs.ErrNotExist)
	}
	if !lacksSpare() {
		t.Error("the restore leaves nothing to store")
	}
	members[0].start()
	members[1].start()
	members[0].awaitReason("this disk may be an old copy")
	stopAll(members[:2])
	if !lacksSpare() {
		t.Error("a false start leaves nothing to store")
	}
	startAll(members)
	await.Until(t, "a spare roster", func() bool { return !lacksSpare() })
}

func TestARestoredClusterThatRanOnTheFourthReleaseKeepsItsIdentity(t *testing.T) {
	t.Parallel()
	dir := takeBackup(t, startAll(plan(t, 1, 1, ring(3)))[0].Client, backup.Options{})
	// The leader has the mark in one case, and not in the other.
	for _, ran := range [][]int{{0}, {1, 2}} {
		members := restored(t, dir, 3)
		// It runs without drawing an identity, and then only some nodes have lost the mark.
		const before, during = `,"unstarted":true`, `,"from_backup":true`
		for _, m := range members {
			m.editRoster(before, during)
		}
		stopAll(startAll(members))
		for i, m := range members {
			m.editRoster(during, map[bool]string{false: before}[slices.Contains(ran, i)])
		}
		for _, m := range startAll(members) {
			if r := m.roster(); r.KnownAs() != r.Cluster {
				t.Errorf("nodes %v have run, and %s has the roster %+v", ran, m.config.Address, r)
			}
		}
		stopAll(members)
	}
}

// editRoster replaces text in a stopped member's stored roster.
func (m *member) editRoster(from, to string) {
	m.t.Helper()
	name := filepath.Join(m.config.Dir, "roster")
	stored, err := vfs.ReadSealed(vfs.OS{}, name)
	if err != nil || !bytes.Contains(stored, []byte(from)) {
		m.t.Fatalf("the roster is %s, %v", stored, err)
	}
	if err := vfs.WriteFile(vfs.OS{}, name, vfs.Seal(bytes.Replace(stored, []byte(from), []byte(to), 1))); err != nil {
		m.t.Fatal(err)
	}
}

func TestFalseStartsOfTheFourthReleaseLeaveEachRestoreItsOwnIdentity(t *testing.T) {
	t.Parallel()
	// The fourth node has no shard, and so nothing to show that it has not run.
	members := restored(t, takeBackup(t, startAll(plan(t, 1, 1, ring(3)))[0].Client, backup.Options{}), 4)
	for _, m := range members {
		m.editRoster(`,"unstarted":true`, "")
	}
	for _, m := range startAll(members) {
		await.Until(t, "an identity", func() bool { r := m.roster(); return r.KnownAs() != r.Cluster })
	}
}
