package refclock

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
)

// remote makes a loopback connection seem to lead to another address.
type remote struct{ net.Conn }

func (remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestContainersOfOneMachineAreNotElsewhere(t *testing.T) {
	if Boot() == 0 {
		t.Skip("this system does not name its boot")
	}
	conn, _ := net.Pipe()
	for boot, want := range map[uint64]Distance{Boot(): SameBoot, Boot() + 1: Elsewhere, 0: Elsewhere} {
		if got := DistanceTo(remote{conn}, boot); got != want {
			t.Errorf("boot %d is at distance %d, want %d", boot, got, want)
		}
	}
}

func TestNodesBoundEachOtherOverTCP(t *testing.T) {
	var addrs []string
	var clocks []*Clock
	for _, faults := range []string{"offset=8h", "", "drift=0.00005", ""} {
		source, err := ParseSource(faults)
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		c := New(Config{Self: listener.Addr().String(), Source: source, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return remote{conn}, err
		}})
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go c.ServeProbes(conn)
			}
		}()
		go c.Run(t.Context())
		addrs, clocks = append(addrs, c.cfg.Self), append(clocks, c)
	}
	for _, c := range clocks {
		c.SetReferences(addrs)
	}
	for i, c := range clocks {
		for deadline := time.Now().Add(20 * time.Second); slices.ContainsFunc(c.Peers(), func(p PeerStatus) bool { return !p.Usable }); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("node %d sees %+v", i, c.Peers())
			}
		}
		if off := time.Until(time.Unix(0, c.Now())).Round(time.Hour); off != 0 || c.Peers()[0].WallOffset.Round(time.Hour) != 8*time.Hour {
			t.Errorf("node %d is %v ahead, and sees %+v", i, off, c.Peers())
		}
		now := socktime.Now()
		view := c.ConfirmedView(SameAddress, now)
		if !view.confirms(now) && socktime.Now()-now < peerLife {
			t.Errorf("node %d did not wait for a probe", i)
		}
		for j, r := range view.refs {
			floor, ceiling, _ := r.at(c.source.monotonic(now), view.drift)
			owns := func(o reference) bool { return o.own && o.ref == r.ref }
			if truth := clocks[j].source.monotonic(now); !slices.ContainsFunc(clocks[j].View().refs, owns) || truth < floor || truth > ceiling {
				t.Errorf("node %d puts node %d's clock in [%d, %d], and it reads %d", i, j, floor, ceiling, truth)
			}
		}
	}
}

func TestParseSource(t *testing.T) {
	got, err := ParseSource("offset=-1s,drift=0.01,step=2s@3s,freeze=4s@5s")
	want := Source{Offset: -time.Second, Drift: 0.01, Step: 2 * time.Second, StepAt: 3 * time.Second, Freeze: 4 * time.Second, FreezeAt: 5 * time.Second}
	if err != nil || *got != want {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, bad := range []string{"skew=1s", "offset", "drift=NaN", "step=1s"} {
		if _, err := ParseSource(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
