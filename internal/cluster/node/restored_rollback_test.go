package node_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node/backup"
)

// The fourth release stores its roster at a start only if the two files differ. It then leaves out Unstarted, which it does not know.
func TestAnyReleaseStoresTheRosterAgainAtItsFirstStartAfterARestore(t *testing.T) {
	t.Parallel()
	members := restored(t, takeBackup(t, startAll(plan(t, 1, 1, ring(3)))[0].Client, backup.Options{}), 1)
	spare := filepath.Join(members[0].config.Dir, "roster.spare")
	if _, err := os.Stat(spare); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the restore leaves nothing to store: %v", err)
	}
	stopAll(startAll(members))
	if _, err := os.Stat(spare); err != nil {
		t.Error(err)
	}
}
