package sim

import (
	"strings"
	"testing"
	"time"
)

func TestAMemberThatItsOwnHistoryFilledReturnsOnceThatExpires(t *testing.T) {
	script(t, func(p play) {
		ledger := p.workload.(*Ledger)
		p.Run(3 * time.Second)
		p.b.Disk.SetCapacity(3 * p.b.Disk.Used())
		ledger.keepsAll = true
		p.Await("a full disk", time.Minute, func() bool { return strings.Contains(p.b.Status().Waiting, "cannot write the log") })
		p.Run(5 * time.Second)
		// After a restart the leader no longer knows where its log ends.
		p.b.Kill()
		p.b.Disk.SetCapacity(p.b.Disk.Used())
		p.b.Start()
		p.Run(time.Second)
		p.b.Disk.SetCapacity(p.b.Disk.Used())
		ledger.keepsAll = false
		p.Await("its return", 20*time.Second, p.AllReady)
		p.b.Disk.SetCapacity(0)
	})
}
