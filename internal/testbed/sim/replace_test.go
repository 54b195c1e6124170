package sim

import (
	"slices"
	"testing"
	"time"
)

func TestANewcomerMayRestartOnceItVotesInADeadMembersPlace(t *testing.T) {
	script(t, func(p play) {
		p.c.Kill()
		p.Run(time.Second)
		newcomer := p.Node(4)
		p.SetMembers([]uint64{p.a.ID, p.b.ID, newcomer.ID})
		p.Await("its promotion", 5*time.Second, func() bool { return slices.Contains(newcomer.Status().Voters, newcomer.ID) })
		p.Run(10 * ms)
		newcomer.Kill()
		p.Run(500 * ms)
		newcomer.Start()
	})
}
