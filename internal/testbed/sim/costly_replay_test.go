package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// What it has missed is few bytes, but takes most of a minute to apply.
func TestAReturningMemberCopiesWhatWouldTakeLongToReplay(t *testing.T) {
	for name, wiped := range map[string]bool{"wiped": true, "rolled back": false} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				ledger := p.workload.(*Ledger)
				ledger.keepsAll = true
				p.Run(200 * ms)
				old := p.b.Disk.Crash()
				p.Await("some history", 20*time.Second, func() bool { return p.a.Status().LogBytes > 100<<10 })
				ledger.rate = 0
				p.Run(11 * time.Second)
				p.b.Wipe()
				if !wiped {
					p.b.Disk = old
				}
				p.b.pace[replica.MachineLane] = 200 * ms
				p.b.Start()
				p.Await("its return", 5*time.Second, p.AllReady)
				p.b.pace, ledger.rate = healthyPace, 0.2
			})
		})
	}
}
