// Package demo runs the towers of `skewmon demo`, and the mishaps that give
// each kind of verdict something to show.
package demo

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/sdk"
)

// Hosts is the number of operating-system processes that share the towers.
const Hosts = 4

// These give a few collisions a second: enough to see, and few enough to read.
const (
	changesPerSecond = 12
	channels         = 16
)

// heartbeat is slower than the SDK's default, since a person is watching and the
// machine may be small.
const heartbeat = 50 * time.Millisecond

// WriteRules writes the rules for that many towers into dir, and returns their path.
func WriteRules(dir string, count int) (string, error) {
	return towers.WriteRules(dir, topology.Hexagonal(count), towers.SharedChannel)
}

// RunHost runs one host's share of the towers until ctx ends. The first host
// also stages the mishaps, and tells of them on narration.
func RunHost(ctx context.Context, nodes []string, count int, split towers.Split, narration io.Writer) error {
	config := towers.Tidewell(topology.Hexagonal(count))
	config.Addrs, config.Split, config.Rate, config.Channels = nodes, split, changesPerSecond, channels
	config.Seed, config.Spread = 1, 2*time.Millisecond
	config.Options = func(int) []sdk.Option { return []sdk.Option{sdk.WithHeartbeat(heartbeat)} }
	if split.Index > 0 {
		// Only the first host pauses a tower, which holds up its whole connection.
		config.PerConnection = count
	}
	fleet, err := towers.Start(ctx, config)
	if err != nil {
		return err
	}
	if split.Index == 0 {
		_, end := split.Range(count)
		stage(ctx, mishaps(fleet, config.Graph, end-1), narration, "http://"+nodes[0]+"/")
	}
	<-ctx.Done()
	return fleet.Close()
}

// mishap is one thing that goes wrong for a while.
type mishap struct {
	story        string
	lasts        time.Duration
	begin, amend func()
}

// mishaps befall one tower, and for a conflict the tower before it.
func mishaps(fleet *towers.Fleet, graph topology.Graph, tower int) []mishap {
	const spareChannel = channels - 1
	name, other := graph.Names[tower], tower
	for _, neighbour := range graph.Neighbours[tower] {
		other = min(other, neighbour)
	}
	return []mishap{{
		fmt.Sprintf("%s and %s both stay on channel %d and tell nobody: expect proven violations.", graph.Names[other], name, spareChannel),
		2 * time.Second,
		func() { fleet.Hold(tower, spareChannel); fleet.Hold(other, spareChannel) },
		func() { fleet.Resume(tower); fleet.Resume(other) },
	}, {
		name + "'s clock jumps 40 ms ahead, past epsilon: expect only its predicates to turn uncertain.",
		2 * time.Second,
		func() { fleet.Step(tower, 40*time.Millisecond) },
		func() { fleet.Mend(tower) },
	}, {
		name + " stops for 7 s: its predicates wait for it, and the others carry on.",
		7 * time.Second,
		func() { fleet.Pause(tower) },
		func() { fleet.Resume(tower) },
	}}
}

// stage plays the mishaps round and round, with calm between them.
func stage(ctx context.Context, script []mishap, narration io.Writer, page string) {
	pause := func(d time.Duration) bool {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(d):
			return true
		}
	}
	for i, calm := 0, time.Second; pause(calm); i, calm = i+1, 6*time.Second {
		m := script[i%len(script)]
		fmt.Fprintf(narration, "\n>> %s\n>> Watch it at %s\n\n", m.story, page)
		m.begin()
		pause(m.lasts)
		m.amend()
	}
}
