package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// keepsAside reports whether an old log outlasts a job. The group has expired past its end.
func keepsAside(t *testing.T, log, group []wal.Entry, giveUp func(*Core) *Job) bool {
	t.Helper()
	member := oldMember(t, log, 0)
	_, theirs := exchange(t, member, oldMember(t, group, 10))
	member.peers[2] = &peer{report: &report{lineage: *theirs}}
	if err := giveUp(member).run(); err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(member.cfg.FS.(*vfs.Mem).Names(), func(name string) bool { return strings.Contains(name, ".aside-") })
}

func takeSnapshot(c *Core) *Job {
	c.writer.next.restart = &position{2, 10}
	return c.writeJob()
}

func TestALogThatIsKnownToHaveRunApartIsKept(t *testing.T) {
	backup := run(nil, "both", 1, 1, 3)
	if !keepsAside(t, run(backup, "apart", 2, 100, 3), run(backup, "group", 2, 200, 20), func(c *Core) *Job {
		c.abandonHistory(forcedOn)
		c.applier.mustDiscard = false
		return c.repairJob()
	}) {
		t.Error("it is deleted")
	}
}

func TestAnOldForkThatPassesForALagIsKept(t *testing.T) {
	backup := run(nil, "both", 1, 1, 3)
	if !keepsAside(t, run(backup, "apart", 2, 100, 3), run(backup, "group", 2, 200, 20), takeSnapshot) {
		t.Error("it is deleted")
	}
}
