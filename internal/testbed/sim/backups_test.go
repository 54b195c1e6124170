package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// The founders' backups are from before a move, and the newcomer's from after. It hears them while they
// are starting, and so takes part. They hear one another well before they hear it.
func TestRestoredFoundersBeginNothingThatASlowNewcomerWouldUndo(t *testing.T) {
	script(t, func(p play) {
		founders, newcomer, seated := p.Nodes[:3], p.Node(4), []uint64{2, 3, 4}
		backups := map[*Node]*vfs.Mem{}
		for _, n := range founders {
			backups[n] = n.Disk.Crash()
		}
		p.SetMembers(seated)
		p.Await("the move", 5*time.Second, func() bool { return slices.Equal(newcomer.Status().Voters, seated) })
		// Each restart raises the term, which gives the newcomer's log the better claim.
		for range 4 {
			p.startAll()
			p.Await("readiness", 5*time.Second, p.AllReady)
			for _, n := range p.Nodes {
				n.Kill()
				n.Seated = func() []uint64 { return seated }
			}
		}
		p.history.forced = true
		for _, n := range founders {
			n.Disk = backups[n]
			n.Start()
			n.Freeze(true)
		}
		newcomer.Start()
		p.Run(30 * ms)
		for _, n := range slices.Backward(founders) {
			p.Cut(newcomer.ID, n.ID, true)
			n.Freeze(false)
			p.Run(30 * ms)
		}
		p.Run(time.Second)
		p.Isolate(newcomer.ID, false)
		p.Run(3 * time.Second)
		for _, id := range seated {
			if s := p.Node(id).Status(); !s.Ready || s.Repairs > 0 || !slices.Equal(s.Voters, seated) {
				p.Failf("node %d has been through two histories: %+v", id, s)
			}
		}
	})
}
