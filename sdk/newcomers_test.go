package sdk_test

import (
	"slices"
	"testing"
)

// announce has the nodes list these members.
func (c *cluster) announce(members []string) {
	for _, n := range c.nodes {
		n.members.Store(&members)
		polls := n.polls.Load()
		eventually(c.t, "the node to poll its sink", func() bool { return n.polls.Load() > polls+1 })
	}
}

func TestFindsANodeThatJoinedAfterItDialled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.announce(slices.Clone(c.addrs))
	p, first := c.connect("a"), c.nodes[0]
	save(t, p, 1)
	c.add()
	c.announce(slices.Clone(c.addrs))
	save(t, p, 2)
	first.kill()
	save(t, p, 3)
	c.wantStates("a", 1, 2, 3)
}
