package sim

import (
	"testing"

	"github.com/skewmon/skewmon/internal/store/replica"
)

func makeReluctant(c *replica.Core) { c.SetReluctant(true) }

func TestAReluctantMemberLeavesTheLeadToOneWithAsLongALog(t *testing.T) {
	script(t, func(p play) {
		// The lower number would win a tie.
		reluctant, other := p.Node(min(p.b.ID, p.c.ID)), p.Node(max(p.b.ID, p.c.ID))
		reluctant.Do(makeReluctant)
		p.rest()
		p.a.Freeze(true)
		p.commits(other, 160*ms)
		if p.Leader() != other {
			p.Failf("member %d leads", p.Leader().ID)
		}
		p.a.Freeze(false)
		p.resume()
	})
}

func TestReluctantMembersSoonReplaceADeadLeader(t *testing.T) {
	script(t, func(p play) {
		p.b.Do(makeReluctant)
		p.c.Do(makeReluctant)
		p.a.Kill()
		p.commits(p.b, 100*ms)
		p.a.Start()
	})
}

func TestAReluctantMemberDoesNotWaitForOneThatCannotWin(t *testing.T) {
	script(t, func(p play) {
		p.b.Do(makeReluctant)
		p.Cut(p.a.ID, p.c.ID, true)
		p.commits(p.b, 40*ms)
		p.Cut(p.a.ID, p.c.ID, false)
		p.a.Kill()
		p.commits(p.b, 40*ms)
		p.a.Start()
	})
}

func TestAReluctantMemberThatHearsOfTheDeathLastDoesNotWaitEither(t *testing.T) {
	script(t, func(p play) {
		p.b.Do(makeReluctant)
		p.Cut(p.a.ID, p.c.ID, true)
		p.commits(p.b, 40*ms)
		p.Cut(p.a.ID, p.c.ID, false)
		p.a.CutPower()
		p.c.Do(func(c *replica.Core) { c.PeerDown(p.a.ID) })
		p.Run(2 * ms) // Its request for a vote arrives meanwhile.
		p.b.Do(func(c *replica.Core) { c.PeerDown(p.a.ID) })
		// That is too soon for c to ask again.
		p.commits(p.b, 10*ms)
		p.a.Start()
	})
}
