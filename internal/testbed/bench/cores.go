package bench

import (
	"math"
	"runtime"
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/testbed/punctual"
)

// A worker is given workerRate silent changes a second, or half as many that are
// announced to six neighbours. That is well under what it can do, so that it soon makes up a delay.
const workerRate = 600_000

// cachedTowers is about how many towers one core's cache holds. With four times as
// many, a change cost three times as much on a virtual machine.
const cachedTowers = 150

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

// workers says how to run a load. Workers spin only if that leaves enough cores
// for the SDK, the subscribers and the referee.
func (p *plan) workers() (count int, spin bool) {
	links := 0
	for _, neighbours := range p.load.Graph.Neighbours {
		links += len(neighbours)
	}
	sixes := float64(links) / float64(6*len(p.load.Graph.Names))
	cost := p.load.Talk * sixes
	if p.load.Talk > 0 {
		cost = max(cost, (sixes-1)/2) // A tower looks for mail from each neighbour, even if there is none.
	}
	count = max(1, int(math.Round(p.busiest()*(1+cost)/workerRate)))
	if len(p.Hosts) > 1 && p.offered() > workerRate/2 {
		count++ // Sending to other machines takes a worker's time too.
	}
	if p.load.TopRate > 0 {
		count += count / 2 // The busiest towers need a worker each.
	}
	available := punctual.Cores()
	if p.offered() > workerRate/10 {
		first, end := p.load.Split.Range(len(p.load.Graph.Names))
		count = max(count, min((end-first)/cachedTowers, 2*count))
	}
	if count*3/2+3 <= available {
		return count, true
	}
	return max(1, min(count, available*5/6)), false
}
