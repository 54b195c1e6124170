package sim

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// olderRelease strips a backup of the files that an earlier release did not write.
func olderRelease(backup *vfs.Mem) *vfs.Mem {
	for _, name := range []string{"birth", "marks"} {
		_ = backup.Remove(path.Join("data", name)) // It may have none yet.
	}
	return backup
}

func TestTwoBackupsThatLookLikeTheirFoldersMakeTheGroupWait(t *testing.T) {
	for name, putBack := range map[string]func(n *Node, backup *vfs.Mem){
		"snapshots": func(n *Node, backup *vfs.Mem) { n.Disk = backup },
		"copies over the old folder": func(n *Node, backup *vfs.Mem) {
			n.Disk = n.Disk.Crash()
			for _, name := range n.Disk.Names() {
				_ = n.Disk.Remove(name) // It was just listed.
			}
			for _, name := range backup.Names() {
				data, err := vfs.ReadFile(backup, name)
				if err != nil || vfs.WriteFile(n.Disk, name, data) != nil {
					n.world.Failf("cannot copy %s", name)
				}
			}
		},
		"an earlier release's archives": func(n *Node, backup *vfs.Mem) { unpack(n, olderRelease(backup)) },
		"a snapshot and an empty disk": func(n *Node, backup *vfs.Mem) {
			n.Disk = backup
			if !slices.ContainsFunc(n.world.Nodes, func(n *Node) bool { return len(n.Disk.Names()) == 0 }) {
				n.Wipe()
			}
		},
	} {
		for state, restarts := range map[string]bool{"runs on": false, "restarts": true} {
			t.Run(name+", and the third "+state, func(t *testing.T) {
				script(t, func(p play) {
					p.date()
					oldA, oldB := p.a.Disk.Crash(), p.b.Disk.Crash()
					p.Run(2 * time.Second)
					p.saveWithout(p.c)
					if restarts {
						p.c.CutPower()
					}
					p.a.Kill()
					p.b.Kill()
					own := p.b.Disk
					putBack(p.a, oldA)
					putBack(p.b, oldB)
					p.waitsForDisk(p.b, own)
				})
			})
		}
	}
}

func TestArchivesOfDifferentMomentsRestoreAWholeGroup(t *testing.T) {
	for name, age := range map[string]func(*vfs.Mem) *vfs.Mem{
		"of this release":       func(m *vfs.Mem) *vfs.Mem { return m },
		"two of an earlier one": olderRelease,
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.date()
				oldA := age(p.a.Disk.Crash())
				p.Run(2 * time.Second)
				oldB := age(p.b.Disk.Crash())
				p.Run(2 * time.Second)
				p.workload.(*Ledger).rate = 0
				p.Run(100 * ms)
				unpack(p.a, oldA)
				unpack(p.b, oldB)
				unpack(p.c, p.c.Disk.Crash())
				p.startAll()
				p.Await("the group to be ready", recoverWithin, p.AllReady)
				p.workload.(*Ledger).rate = 0.2
			})
		})
	}
}

// The disks are as far behind the third as two old backups would be.
func TestOneOldBackupAndALaggingMemberNeedNoOperator(t *testing.T) {
	script(t, func(p play) {
		p.date()
		old := p.b.Disk.Crash()
		p.saveWithout(p.c)
		p.Run(2 * time.Second)
		for _, n := range p.Nodes {
			n.Kill()
		}
		p.b.Disk = old
		p.Isolate(p.c.ID, false)
		p.startAll()
		p.Await("the group to be ready", recoverWithin, p.AllReady)
	})
}

func TestBackupsAreToldFromFoldersWithoutTimesOfBirth(t *testing.T) {
	script(t, func(p play) {
		for _, n := range p.Nodes {
			n.Disk.SetChanged(1)
		}
		oldA, oldB := p.a.Disk.Crash(), p.b.Disk.Crash()
		p.Run(2 * time.Second)
		p.workload.(*Ledger).rate = 0
		p.Run(100 * ms)
		for _, n := range p.Nodes {
			n.Kill()
		}
		p.a.Disk, p.b.Disk = oldA, oldB
		p.startAll()
		p.waits("put back to copies", p.a, p.b, p.c)
		// The third is now from an archive too.
		p.c.Kill()
		p.c.Disk.SetChanged(2)
		p.c.Start()
		p.workload.(*Ledger).rate = 0.2
	})
}
