package sdk_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/sdk"
)

// discarding returns a cluster that acknowledges frames without looking at them.
func discarding(tb testing.TB) *cluster {
	tb.Helper()
	c := newCluster(tb, 0)
	c.store = nil
	c.add()
	return c
}

func TestHotCallsDoNotAllocate(t *testing.T) {
	c := discarding(t)
	a, b := c.connect("a"), c.connect("b")
	allocations := testing.AllocsPerRun(20_000, func() {
		b.Receive(a.Stamp())
		must(t, b.Set(sdk.Int("channel", 11), sdk.String("role", "leader")))
	})
	if allocations != 0 {
		t.Errorf("%v allocations a call", allocations)
	}
}

func BenchmarkSet(b *testing.B) {
	p := discarding(b).connect("a")
	b.ReportAllocs()
	for n := int64(0); b.Loop(); n++ {
		if err := p.Set(sdk.Int("channel", n&63)); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkTower times one change of a tower with six neighbours: a Set, a Stamp and six Receives.
func BenchmarkTower(b *testing.B) {
	client, err := sdk.Dial(discarding(b).addrs)
	must(b, err)
	defer client.Close()
	var towers [7]*sdk.Process
	for i := range towers {
		towers[i], err = client.Process(fmt.Sprint("tower-", i))
		must(b, err)
	}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		p := towers[n%len(towers)]
		if err := p.Set(sdk.Int("channel", int64(n&63))); err != nil {
			b.Fatal(err)
		}
		stamp := p.Stamp()
		for _, neighbour := range towers {
			if neighbour != p {
				neighbour.Receive(stamp)
			}
		}
	}
}
