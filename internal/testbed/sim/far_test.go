package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// The heir must win the first ballot. If that ends early, or the leader takes entries meanwhile, any member may win a later one.
func TestTheLeadIsHandedOverInOneTermOnASlowNetwork(t *testing.T) {
	script(t, func(p play) {
		const latency = 150 * ms
		defer setFor(&p.net.latency, latency, p.net.latency)()
		for _, n := range p.Nodes {
			n.Do(func(c *replica.Core) { c.SetRoundTrip(2 * latency) })
		}
		p.Run(5 * time.Second)
		p.Await("a leader", 10*time.Second, p.AllReady)
		leader := p.Leader()
		heir, term := p.Node(leader.ID%3+1), leader.Status().Term
		p.Await("another leader", 10*time.Second, func() bool {
			leader.Do(func(c *replica.Core) { c.TransferLeader(heir.ID) })
			return heir.Status().Term > term && heir.Status().Leader != 0
		})
		if s := heir.Status(); s.Leader != heir.ID || s.Term != term+1 {
			p.Failf("member %d leads in term %d, and should be %d in term %d", s.Leader, s.Term, heir.ID, term+1)
		}
	})
}
