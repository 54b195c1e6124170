package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// Neither a nor c restarts, so they last compared their histories before those forked.
// The longer partition outlasts the checkpoint after which a drops its own expired entries.
func TestAForkIsNotOverwrittenWhenAPartitionHeals(t *testing.T) {
	for name, apart := range map[string]time.Duration{"by entries": time.Second, "by a snapshot": 11 * time.Second} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.saveWithout(p.c)
				p.Isolate(p.c.ID, false)
				p.Isolate(p.a.ID, true)
				p.b.Wipe()
				p.history.forced = true
				p.restartTrusted(p.b)
				p.commits(p.b, 3*time.Second)
				p.Run(apart)
				p.b.Do(func(c *replica.Core) { c.TransferLeader(p.c.ID) })
				p.Run(200 * ms)
				p.Isolate(p.a.ID, false)
				p.staysApart(p.a)
				p.a.Wipe()
				p.a.Start()
			})
		})
	}
}
