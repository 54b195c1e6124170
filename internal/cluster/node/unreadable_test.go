package node_test

import (
	"path"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestANodeRepairsAFileThatItCannotRead(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 1, ring(3)))
	m, saved := members[0], members[0].fill(3, 1, 5)
	for _, file := range []string{"roster", "shard-0/checkpoint", "shard-0/log/meta"} {
		m.stop()
		bad, removed := path.Join(m.config.Dir, file), false
		// There may be no checkpoint yet.
		if err := vfs.WriteFile(m.disk(), bad, make([]byte, 8192)); err != nil {
			t.Fatal(err)
		}
		m.disk().SetFault(func(op, name string) error {
			if removed = removed || op == "remove" && name == bad; op == "read" && name == bad && !removed {
				return syscall.EIO
			}
			return nil
		})
		startAll(members[:1])[0].wantsHoldings(3, saved)
	}
}
