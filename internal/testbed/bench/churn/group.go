// Package churn is the load of a group whose members come and go, with its own referee.
// It shares no code with the detector.
package churn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/sdk"
)

// Prefix begins every member's name, and its number follows.
const Prefix = "member-"

// Config describes the load.
type Config struct {
	Addrs []string
	Seed  uint64
	// Present members stay at once, beside member 0, which never leaves. Each holds one of Channels.
	Present, Channels, PerConnection int
	// Spread is the most that two members' clocks differ.
	Spread  time.Duration
	Options func(connection int) []sdk.Option
}

// member is one life. The true times bracket the events that begin and end it.
type member struct {
	number, channel int
	process         *sdk.Process
	// due is when it was scheduled to join.
	due                  int64
	beginsFrom, beginsBy int64
	endsFrom, endsBy     atomic.Int64
}

const forever = 1<<63 - 1

// Group runs the members.
type Group struct {
	Config
	random      *rand.Rand
	connections []*sdk.Client
	leaving     sync.WaitGroup
	// Refused counts the states and the ends that were not saved.
	Refused atomic.Int64

	mu      sync.Mutex
	members []*member
	// holders lists, by channel, all that have ever held it.
	holders map[int][]*member
}

// NewGroup connects, and starts no member.
func NewGroup(c Config) (*Group, error) {
	g := &Group{Config: c, random: rand.New(rand.NewPCG(c.Seed, 0)), holders: map[int][]*member{}}
	for i := range c.Present/c.PerConnection + 1 {
		connection, err := sdk.Dial(c.Addrs, c.Options(i)...)
		if err != nil {
			return nil, errors.Join(err, g.Close())
		}
		g.connections = append(g.connections, connection)
	}
	return g, nil
}

// Name is that of a member.
func Name(number int) string { return Prefix + strconv.Itoa(number) }

// Churn lets members join at a rate, open loop, and as many leave once the group is full.
// It reports how late each one joined.
func (g *Group) Churn(ctx context.Context, joins int, rate float64, late func(time.Duration)) error {
	began := towers.Now()
	for i := range joins {
		due := began + int64(float64(i)/rate*float64(time.Second))
		if err := ctxtime.Wait(ctx, time.Duration(due-towers.Now())); err != nil {
			return err
		}
		late(time.Duration(towers.Now() - due))
		m, err := g.join(due)
		if err != nil {
			return fmt.Errorf("a member could not join: %w", err)
		}
		if m.number > g.Present {
			g.leave(g.members[m.number-g.Present])
		}
	}
	return nil
}

func (g *Group) join(due int64) (m *member, err error) {
	m = &member{number: len(g.members), channel: g.random.IntN(g.Channels), due: due}
	m.endsFrom.Store(forever)
	m.endsBy.Store(forever)
	skew := int64((g.random.Float64() - 0.5) * float64(g.Spread))
	clock := sdk.WithClock(func() (wall, monotonic int64) {
		now := towers.Now()
		return now + skew, now
	})
	noteEnd := sdk.WithObserver(func(e *sdk.Event) {
		if e.Last {
			m.endsBy.Store(towers.Now())
		}
	})
	if m.process, err = g.connections[m.number%len(g.connections)].Process(Name(m.number), clock, noteEnd); err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	m.beginsFrom = towers.Now()
	if m.process.Set(sdk.Int("channel", int64(m.channel))) != nil {
		g.Refused.Add(1)
	}
	m.beginsBy = towers.Now()
	// An idle member's state is known only as far as its last heartbeat. So that the delay
	// is the monitor's, a new member exchanges a message with each that has its channel.
	for _, holder := range g.holders[m.channel] {
		if holder.endsFrom.Load() == forever {
			holder.process.Receive(m.process.Stamp())
			m.process.Receive(holder.process.Stamp())
			m.process.Stamp()
		}
	}
	g.members, g.holders[m.channel] = append(g.members, m), append(g.holders[m.channel], m)
	return m, nil
}

func (g *Group) leave(m *member) {
	m.endsFrom.Store(towers.Now())
	process := m.process
	m.process = nil
	g.leaving.Go(func() {
		if process.Close() != nil {
			g.Refused.Add(1)
		}
	})
}

// Close ends the members that are left.
func (g *Group) Close() (err error) {
	g.leaving.Wait()
	failures := make([]error, len(g.connections))
	for i, connection := range g.connections {
		g.leaving.Go(func() { failures[i] = connection.Close() })
	}
	g.leaving.Wait()
	return errors.Join(failures...)
}
