package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// The largest chunk takes longer to arrive than the borrower waits before it asks again.
func TestACheckpointCrossesASlowLinkAtItsPace(t *testing.T) {
	script(t, func(p play) {
		const size, perByte = 100 << 10, 400 * time.Microsecond
		p.workload.(*Ledger).padding = size
		p.rest()
		p.net.bulkPerByte = perByte
		p.b.Do((*replica.Core).Rebuild)
		p.Await("the copy", size*perByte*3/2, func() bool { return p.b.Status().Ready })
		p.net.bulkPerByte = 0
		p.resume()
	})
}

func TestALargeEntryOnASlowLinkKeepsTheLeader(t *testing.T) {
	script(t, func(p play) {
		p.workload.(*Ledger).rate = 0
		p.Run(100 * ms)
		term, last := p.a.Status().Term, p.a.Status().Last
		p.net.bulkPerByte = 50 * time.Microsecond
		_ = p.a.Propose(make([]byte, 20<<10))
		p.Await("the entry", 1500*ms, func() bool { return p.a.Status().Applied > last })
		if p.Run(time.Second); p.a.Status().Term != term {
			p.Failf("there was an election")
		}
		p.net.bulkPerByte = 0
		p.resume()
	})
}
