package sim

import (
	"testing"
	"time"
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
	for name, c := range map[string]struct {
		first     time.Duration
		elections uint64
	}{"worse and worse": {30 * ms, 0}, "out of the blue": {85 * ms, 1}} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.Run(2 * time.Second)
				term := p.a.Status().Term
				for stall := range 12 {
					leader := p.Leader()
					leader.Freeze(true)
					p.Run(min(c.first+time.Duration(stall)*10*ms, 85*ms))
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
