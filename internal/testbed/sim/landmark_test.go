package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// missMove has c down while a gives way to node 4, and for a while after. It returns, guarding its last entry.
func (p play) missMove(after time.Duration, apart bool) {
	guard := replica.Guard{Apart: apart}
	p.c.Do(func(c *replica.Core) { guard.Landmark = c.Landmark(math.MaxUint64) })
	p.c.Kill()
	members := slices.Sorted(slices.Values([]uint64{p.b.ID, p.c.ID, 4}))
	p.SetMembers(members)
	p.Await("the move", 5*time.Second, func() bool { return slices.Equal(p.b.Status().Voters, members) })
	if p.Run(after); guard.Index == 0 || after > 0 && p.b.Status().First <= guard.Index {
		p.Failf("entry %d is of no use to the test", guard.Index)
	}
	p.c.Guard = func(voters []uint64) replica.Guard {
		if slices.Contains(voters, 4) {
			return replica.Guard{}
		}
		return guard
	}
	p.c.Start()
}

func TestAMemberThatGuardsAnEntryOfTheGroupsRejoins(t *testing.T) {
	for name, after := range map[string]time.Duration{"at once": 0, "once it has expired": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.missMove(after, false)
				p.commits(p.c, 3*time.Second)
			})
		})
	}
}

func TestAMemberThatIsKnownToBeApartStaysOutOnceItsEntryHasExpired(t *testing.T) {
	script(t, func(p play) {
		p.missMove(5*time.Second, true)
		p.waits("has saved events apart from", p.c)
		p.c.Wipe()
		p.c.Start()
	})
}
