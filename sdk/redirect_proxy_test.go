package sdk_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A redirect to the addresses in use is where a program ends up that cannot reach the advertised ones.
func TestLeavesANodeWhoseRedirectLeadsNowhereNew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	p := c.connect("a")
	save(t, p, 1)
	c.nodeOf(p).refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{Code: wire.Moved, Nodes: c.addrs} })
	save(t, p, 2)
	c.wantStates("a", 1, 2)
}
