package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// They are snapshots of whole disks, and the third has been away since they were taken.
func TestTwoOldBackupsAreNoticed(t *testing.T) {
	bug := knownbug.Open(t, "two-old-backups")
	w := NewWorld(1, NewLedger, tracer())
	w.startAll()
	w.Await("a new group", time.Second, w.AllReady)
	a := w.Leader()
	p := play{w, a, w.Node(a.ID%3 + 1), w.Node((a.ID+1)%3 + 1)}
	p.date()
	oldA, oldB := p.a.Disk.Crash(), p.b.Disk.Crash()
	p.saveWithout(p.c)
	acknowledged := w.history.applied
	p.a.Kill()
	p.b.Kill()
	p.a.Disk, p.b.Disk, w.history.forced, w.workload.(*Ledger).rate = oldA, oldB, true, 0
	w.Isolate(p.c.ID, false)
	w.startAll()
	if w.Run(3 * time.Second); w.Err() != nil {
		t.Fatal(w.Err())
	}
	if s := p.a.Status(); s.Ready && s.Last < acknowledged {
		bug.Shows("the group is ready with %d of %d entries", s.Last, acknowledged)
	}
}
