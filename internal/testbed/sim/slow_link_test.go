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
