package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// date restarts the group on disks that say when their folders were made.
func (p play) date() {
	for _, n := range p.Nodes {
		n.Kill()
		n.Disk.SetBirth(1)
	}
	p.startAll()
	p.Await("the group to be ready", recoverWithin, p.AllReady)
	p.Run(100 * ms)
}

// unpack puts a node back to an archive, and returns the disk that it had.
func unpack(n *Node, archive *vfs.Mem) (own *vfs.Mem) {
	n.Kill()
	archive.SetBirth(vfs.Birth(n.Disk, "data") + 1)
	own, n.Disk = n.Disk, archive
	return own
}

func TestTwoUnpackedBackupsMakeTheGroupWait(t *testing.T) {
	script(t, func(p play) {
		p.date()
		oldA, oldB := p.a.Disk.Crash(), p.b.Disk.Crash()
		p.saveWithout(p.c)
		own := unpack(p.a, oldA)
		unpack(p.b, oldB)
		p.waitsForDisk(p.a, own)
	})
}

func TestAnUnpackedBackupAndAnEmptyDiskMakeTheGroupWait(t *testing.T) {
	script(t, func(p play) {
		p.date()
		old := p.a.Disk.Crash()
		p.saveWithout(p.c)
		own := unpack(p.a, old)
		p.b.Wipe()
		p.waitsForDisk(p.a, own)
	})
}

func TestBackupsThatAreUnpackedOneAtATimeOrAllAtOnceNeedNoOperator(t *testing.T) {
	script(t, func(p play) {
		p.date()
		for _, nodes := range [][]*Node{{p.a}, {p.b}, {p.a, p.b, p.c}, {p.c}} {
			for _, n := range nodes {
				n.Kill()
			}
			for _, n := range nodes {
				unpack(n, n.Disk.Crash())
			}
			p.startAll()
			p.Await("the group to be ready", recoverWithin, p.AllReady)
			p.Run(100 * ms)
		}
	})
}

// One member has recorded its new folder as its own, and the others' slow disks have not.
func TestARestoredGroupGoesOnAfterAPowerCutAsItBecomesReady(t *testing.T) {
	script(t, func(p play) {
		p.date()
		p.b.pace[replica.UpkeepLane], p.c.pace[replica.UpkeepLane] = time.Hour, time.Hour
		for _, n := range p.Nodes {
			unpack(n, n.Disk.Crash())
		}
		p.startAll()
		p.Await("a member to be ready", recoverWithin, func() bool { return p.a.Status().Ready })
		p.Run(100 * ms)
		for _, n := range p.Nodes {
			n.CutPower()
			n.pace = healthyPace
		}
		p.startAll()
		p.Await("the group to be ready", recoverWithin, p.AllReady)
	})
}

// The archives hold the note that their folders took part in a restore.
func TestTwoUnpackedBackupsOfARestoredGroupMakeItWait(t *testing.T) {
	script(t, func(p play) {
		p.date()
		for _, n := range p.Nodes {
			unpack(n, n.Disk.Crash())
		}
		p.startAll()
		p.Await("the group to be ready", recoverWithin, p.AllReady)
		p.Run(100 * ms)
		oldA, oldB := p.a.Disk.Crash(), p.b.Disk.Crash()
		p.saveWithout(p.c)
		own := unpack(p.a, oldA)
		unpack(p.b, oldB)
		p.waitsForDisk(p.a, own)
	})
}

// waitsForDisk starts all, requires that they wait, and then gives a node its own disk back.
func (p play) waitsForDisk(n *Node, own *vfs.Mem) {
	p.Isolate(p.c.ID, false)
	p.startAll()
	p.waits("put back to copies", p.a, p.b, p.c)
	n.Kill()
	n.Disk = own
	n.Start()
}
