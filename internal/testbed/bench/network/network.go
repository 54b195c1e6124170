// Package network makes the connections within one machine as slow and as uneven
// as those between machines. It needs no privileges, and does its work in the
// benchmark's own process, so that the nodes keep their cores.
package network

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/skewmon/skewmon/internal/testbed/punctual"
)

// The measured network's least round trips, and the most by which the two
// directions of a path differ.
const (
	nearestClient, farthestClient = 1200 * time.Microsecond, 2200 * time.Microsecond
	betweenNodes                  = 800 * time.Microsecond
	lopsided                      = 50 * time.Microsecond
)

// These scales of jitter give a median round trip of 2.5 ms from clients, and
// of 1.3 ms between nodes.
const clientJitter, nodeJitter = 130 * time.Microsecond, 83 * time.Microsecond

// Clients flush together, and a write takes some microseconds. With at most
// connectionsPerCourier, the last of a burst still leaves about on time.
const connectionsPerCourier, mostCouriers = 100, 8

// More than one courier in coresPerCourier would only take turns, and pay for more naps.
const coresPerCourier = 3

// Config describes a network. The zero value delays nothing.
type Config struct {
	Seed uint64
	// Measured asks for the delays that were measured between virtual machines.
	Measured bool
	// Extra is added to each trip between a client and a node.
	Extra time.Duration
	// Connections is about how many the clients will open.
	Connections int
}

// Network is a set of paths.
type Network struct {
	config  Config
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
	// The first courier serves the nodes, so that no burst of the clients' holds up a commit.
	couriers []*courier
	dealt    atomic.Uint32

	mu      sync.Mutex
	clients map[int]*client
}

// New starts a network, which runs until Close.
func New(config Config) *Network {
	n := &Network{config: config, clients: map[int]*client{}}
	n.life, n.end = context.WithCancel(context.Background())
	if !config.Measured && config.Extra == 0 {
		return n
	}
	for range 1 + min(1+(config.Connections-1)/connectionsPerCourier, mostCouriers, max(punctual.Cores()/coresPerCourier, 1)) {
		c, sleeper := newCourier(), punctual.NewSleeper(true)
		n.couriers = append(n.couriers, c)
		n.running.Go(func() { c.run(n.life, sleeper) })
	}
	return n
}

// Close stops all traffic.
func (n *Network) Close() {
	n.end()
	n.running.Wait()
}

// Client gives the path from a client to the nodes. It follows from the seed and the number.
func (n *Network) Client(number int) Path {
	p := Path{network: n, client: n.client(number)}
	if n.config.Measured {
		random := rand.New(rand.NewPCG(n.config.Seed, uint64(number)))
		least := nearestClient + time.Duration(random.Int64N(int64(farthestClient-nearestClient)))
		p.Out, p.Back = split(least, clientJitter, random)
	}
	p.Out.Least += n.config.Extra
	p.Back.Least += n.config.Extra
	return p
}

// Between gives the path from one node to another.
func (n *Network) Between(from, to int) Path {
	p := Path{network: n}
	random := rand.New(rand.NewPCG(^n.config.Seed, uint64(min(from, to))<<32|uint64(max(from, to))))
	p.Out, p.Back = split(betweenNodes, nodeJitter, random)
	if from > to {
		p.Out, p.Back = p.Back, p.Out
	}
	return p
}

func split(roundTrip, jitter time.Duration, random *rand.Rand) (out, back Delay) {
	longer := time.Duration((2*random.Float64() - 1) * float64(lopsided))
	return Delay{(roundTrip + longer) / 2, jitter}, Delay{(roundTrip - longer) / 2, jitter}
}

func (n *Network) clientCourier() *courier {
	return n.couriers[1+int(n.dealt.Add(1))%(len(n.couriers)-1)]
}

// Lateness gives a percentile of how long after its drawn time a write was passed on.
func (n *Network) Lateness(percent float64) time.Duration {
	all := newLateness()
	for _, c := range n.couriers {
		c.mu.Lock()
		all.Merge(c.lateness)
		c.mu.Unlock()
	}
	return time.Duration(all.ValueAtPercentile(percent)) * time.Microsecond
}

func newLateness() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Minute.Microseconds(), 2) }
