package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// snapshotWithMemory returns what puts a node back as it is now, with no restart. Until then a twin runs
// in its place, which has a copy of its disk and has drawn the same boot, so that no peer can tell them apart.
func (p play) snapshotWithMemory(n *Node) (rollBack func()) {
	seed := p.Rand.Uint64()
	start := func(n *Node) {
		p.Rand = rand.New(rand.NewPCG(seed, 0))
		n.Start()
		p.commits(n, 3*time.Second)
	}
	n.Kill()
	start(n)
	n.Freeze(true)
	p.Run(20 * ms)
	twin, held := newNode(p.World, n.ID), n.held
	twin.Disk, p.Nodes[n.ID-1] = n.Disk.Crash(), twin
	start(twin)
	return func() {
		twin.Kill()
		p.Nodes[n.ID-1], n.held = n, held
		n.Freeze(false)
	}
}

func TestAFollowerThatIsRolledBackWithItsMemoryCatchesUp(t *testing.T) {
	script(t, func(p play) {
		rollBack := p.snapshotWithMemory(p.b)
		p.Isolate(p.c.ID, true)
		p.Run(2 * time.Second)
		acknowledged := p.a.Status().Applied
		if rollBack(); p.b.Status().Last >= acknowledged {
			p.Failf("it has forgotten nothing")
		}
		p.Run(time.Second)
		p.Isolate(p.c.ID, false)
		p.Isolate(p.a.ID, true)
		p.waits("waiting for a leader that holds entry", p.b, p.c)
		p.Isolate(p.a.ID, false)
		p.commits(p.b, 3*time.Second)
	})
}
