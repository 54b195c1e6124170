package sim

import (
	"testing"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// Two members that skipped the entry which founded their group are as empty as two that lost their disks.
func TestAYoungGroupStartsFromItsOnlyCopy(t *testing.T) {
	script(t, func(p play) {
		p.b.Wipe()
		p.c.Wipe()
		p.a.Kill()
		p.history.forced = true
		for _, n := range p.Nodes {
			n.Age = replica.Young
		}
		p.b.Start()
		p.c.Start()
		p.waits("waiting to hear", p.b, p.c)
		p.a.Start()
	})
}
