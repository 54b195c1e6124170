package refclock

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
)

type countedProbes struct {
	net.Conn
	probes *atomic.Int64
}

func (c countedProbes) Write(b []byte) (int, error) {
	c.probes.Add(1)
	return c.Conn.Write(b)
}

func TestEachNodeOfALargeClusterProbesLessOften(t *testing.T) {
	t.Parallel()
	var probes atomic.Int64
	reference := New(Config{Self: "reference"})
	c := New(Config{Self: "node", Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go reference.ServeProbes(far)
		return countedProbes{near, &probes}, nil
	}})
	c.SetNodes(100)
	c.SetReferences([]string{"reference"})
	began := time.Now()
	go c.Run(t.Context())
	for probes.Load() < 10 {
		time.Sleep(time.Millisecond)
	}
	if took := time.Since(began); took < 400*time.Millisecond || !c.Peers()[0].Usable {
		t.Errorf("ten probes took %v, and the reference is %+v", took, c.Peers()[0])
	}
}

func TestARegularProbeGivesWayToOneThatIsExpectedButNotForEver(t *testing.T) {
	t.Parallel()
	c, began := New(Config{}), time.Now()
	left := socktime.Now() - 1
	c.ExpectProbes()
	if c.pause(left); time.Since(began) < 2*probeEvery {
		t.Errorf("it left after %v", time.Since(began))
	}
}
