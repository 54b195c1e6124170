package bench

import (
	"runtime"
	"slices"

	"github.com/skewmon/skewmon/internal/local"
)

// A worker that has a core to itself is given spinningRate changes a second,
// well under what it can do, so that a burst does not make it late.
const spinningRate = 500_000

const leastLoadCores = 2

// Cores is a division of the machine between the nodes and the load.
type Cores struct {
	// Nodes lists each node's cores. It is nil if nothing is pinned.
	Nodes [][]int
	// Shared says that there were too few to divide.
	Shared bool
	all    []int
}

// DivideCores gives each node cores of its own, and pins this process to the
// rest until Release. The nodes get the highest, since interrupts tend to go to
// the lowest. If too few would be left for the load, nothing is pinned.
func DivideCores(nodes, each int) (*Cores, error) {
	c := &Cores{all: local.Cores()}
	load := len(c.all) - nodes*each
	if c.Shared = nodes > 0 && load < leastLoadCores; c.Shared || nodes == 0 {
		return c, nil
	}
	c.Nodes = slices.Collect(slices.Chunk(c.all[load:], each))
	runtime.GOMAXPROCS(load)
	return c, pinSelf(c.all[:load])
}

// Release gives this process its cores back.
func (c *Cores) Release() {
	if c.Nodes != nil {
		_ = pinSelf(c.all) // It was allowed these cores before.
		runtime.SetDefaultGOMAXPROCS()
	}
}

// workers says how to run a load. Workers spin only if that leaves the SDK, the
// subscribers and the referee as many cores again.
func workers(rate float64) (count int, spin bool) {
	count = int(rate/spinningRate) + 1
	available := runtime.GOMAXPROCS(0)
	if 2*count+2 <= available {
		return count, true
	}
	return max(1, min(count, available*2/3)), false
}
