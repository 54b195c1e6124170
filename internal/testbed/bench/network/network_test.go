package network

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/local"
)

func measured(t *testing.T) *Network {
	t.Helper()
	n := New(Config{Seed: 1, Measured: true, Connections: 1})
	t.Cleanup(n.Close)
	return n
}

func TestRoundTripsAreAsMeasured(t *testing.T) {
	n := measured(t)
	const ms = float64(time.Millisecond)
	for name, test := range map[string]struct {
		path               func(int) Path
		least, median, p99 float64
	}{
		"clients": {n.Client, 1.2, 2.5, 6},
		"nodes":   {func(i int) Path { return n.Between(i%3, 3) }, 0.8, 1.3, 3.5},
	} {
		var trips []float64
		for i := range 200_000 {
			p := test.path(i % 600)
			if (p.Out.Least - p.Back.Least).Abs() > lopsided+1 {
				t.Fatalf("%s: the directions take %v and %v", name, p.Out.Least, p.Back.Least)
			}
			trips = append(trips, float64(p.Out.Draw()+p.Back.Draw())/ms)
		}
		slices.Sort(trips)
		least, median, p99 := trips[0], trips[len(trips)/2], trips[len(trips)*99/100]
		if least < test.least || least > test.least+0.2 || max(median/test.median, test.median/median, p99/test.p99, test.p99/p99) > 1.07 {
			t.Errorf("%s: the least is %.2f ms, the median %.2f and p99 %.2f", name, least, median, p99)
		}
	}
}

// echo returns the address of a server that sends back what it gets.
func echo(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", local.Loopback(0))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go func() {
				defer c.Close()
				_, _ = io.Copy(c, c)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestBytesArriveLateAndInOrder(t *testing.T) {
	n := measured(t)
	via, err := n.Between(0, 1).Relay(echo(t))
	if err != nil {
		t.Fatal(err)
	}
	c, err := n.Client(0).Dial(t.Context(), via)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for range 20 {
		began := time.Now()
		if _, err := c.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Read(make([]byte, 8)); err != nil || time.Since(began) < nearestClient+betweenNodes {
			t.Fatalf("a round trip took %v: %v", time.Since(began), err)
		}
	}
	// This is more than the pipes and sockets hold, so the writer must wait for the reader.
	sent, got := make([]byte, 8*mostHeld), make([]byte, 8*mostHeld)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		for part := range slices.Chunk(sent, 100_001) {
			_, _ = c.Write(part)
		}
	}()
	time.Sleep(100 * time.Millisecond)
	if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the stream came back changed: %v", err)
	}
}
