package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

func TestAPunctualLeaderThatFreezesIsSoonReplaced(t *testing.T) {
	script(t, func(p play) {
		for range 2 {
			p.Run(2 * time.Second)
			frozen := p.Leader()
			frozen.Freeze(true)
			p.commits(p.Node(frozen.ID%3+1), 95*ms)
			p.Run(time.Second)
			frozen.Freeze(false)
		}
	})
}

func TestLeadersThatOftenStallCostAtMostOneElection(t *testing.T) {
	// Followers see a silence, which is a stall and the part of a heartbeat's 20 ms that came before it.
	const beforeStall = 18 * ms
	for name, c := range map[string]struct {
		first time.Duration
		// longest makes each silence as long as its stall can, so that the silences grow as the stalls do.
		longest   bool
		elections uint64
	}{"worse and worse": {30 * ms, true, 0}, "out of the blue": {85 * ms, false, 1}} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.Run(2 * time.Second)
				term := p.a.Status().Term
				for stall := range 12 {
					leader, lasts := p.Leader(), min(c.first+time.Duration(stall)*10*ms, 85*ms)
					if c.longest {
						_ = leader.Propose([]byte("last word"))
						lasts += beforeStall
					}
					leader.Freeze(true)
					p.Run(lasts)
					leader.Freeze(false)
					p.Run(500 * ms)
				}
				if elections := p.a.Status().Term - term; elections > c.elections {
					p.Failf("%d elections", elections)
				}
			})
		})
	}
}

// A member's link to the leader is not the connection on which it hears from it.
func TestALastMessageAfterTheLinkBrokeDoesNotDelayTheElection(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		_ = p.a.Propose([]byte("last word"))
		p.a.CutPower()
		p.b.Do(func(c *replica.Core) { c.PeerDown(p.a.ID) })
		if p.Run(2 * ms); p.b.Status().Leader != p.a.ID {
			p.Failf("the last message did not arrive")
		}
		p.c.Do(func(c *replica.Core) { c.PeerDown(p.a.ID) })
		p.commits(p.b, 20*ms)
		p.resume()
		p.a.Start()
	})
}
