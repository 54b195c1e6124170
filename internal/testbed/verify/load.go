package verify

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/sdk"
)

const (
	// Every smallBufferEvery'th tower can hold only about a second of events, so
	// that outages make the SDK refuse changes. In a burst it holds less than any failover takes.
	smallBufferEvery = 8
	bytesPerChange   = 20
	smallestBuffer   = 8 << 10
	// spread is less than half of epsilon, so that no delay can make healthy
	// clocks measure as skewed.
	spread = 2 * time.Millisecond
)

func hasSmallBuffer(tower int) bool { return tower%smallBufferEvery == smallBufferEvery-1 }

// outbox gathers what one process sends and is acknowledged, between two rounds.
type outbox struct {
	mu    sync.Mutex
	facts []fact
	// heard holds an HTTP sender's messages, by the index of the fact.
	heard [][]towers.Heard
	acks  []ack
}

type ack struct {
	incarnation, seq uint64
	// at is the true time at which it came.
	at int64
}

func (o *outbox) observe(ev *sdk.Event) {
	f := fact{incarnation: ev.Incarnation, seq: ev.Seq, reading: ev.Time, at: towers.Now(), state: ev.HasState, gap: ev.Gap, last: ev.Last}
	f.dragged = ev.HLC.L-ev.Time > int64(epsilon)
	if f.state {
		f.channel = channelOf(ev.State)
	}
	o.mu.Lock()
	o.facts = append(o.facts, f)
	o.mu.Unlock()
}

func (o *outbox) acknowledge(incarnation, seq uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.acks = append(o.acks, ack{incarnation, seq, towers.Now()})
}

// load is the traffic: towers that use the SDK, and senders that use HTTP.
type load struct {
	fleet    *towers.Fleet
	senders  *senders
	outboxes []outbox
	// pending holds each tower's events that are not in the record yet.
	pending [][]fact
	// newest holds the seq of each tower's newest state, as its last change saw it.
	newest []uint64
	// overflows counts the changes that towers with the default buffer have refused.
	overflows atomic.Int64
}

func (r *run) startLoad(ctx context.Context) (err error) {
	c, l := &r.config, &load{outboxes: make([]outbox, len(r.workload.names)), pending: make([][]fact, r.config.Towers)}
	l.newest = make([]uint64, c.Towers)
	config := towers.Tidewell(r.workload.graph)
	config.Addrs, config.Seed, config.Record = r.addresses, c.Seed, true
	config.Rate, config.Spread, config.PerConnection = c.Rate, spread, c.PerConnection
	// Fewer channels keep violations frequent when changes are not.
	config.Channels = min(max(int(c.Rate)/16, 8), config.Channels)
	config.Parity = parityLasts
	if c.Uneven {
		config.TopRate, config.Bursts = c.Rate*min(float64(c.Towers)/4, 5), true
	}
	config.Options = func(tower int) []sdk.Option {
		o := &l.outboxes[tower]
		options := []sdk.Option{sdk.WithObserver(o.observe), sdk.WithOnSaved(o.acknowledge), sdk.WithDialer(r.network.clients[r.connectionOf(tower)].dial)}
		options = append(options, c.sdkCredentials()...)
		if hasSmallBuffer(tower) {
			options = append(options, sdk.WithBuffer(max(int(c.Rate)*bytesPerChange, smallestBuffer)))
		}
		return options
	}
	if l.fleet, err = towers.Start(ctx, config); err != nil {
		return err
	}
	l.senders, r.load = r.startSenders(ctx, l.outboxes[c.Towers:]), l
	return nil
}

func (c *Config) sdkCredentials() []sdk.Option {
	if c.Credentials.TLS == nil {
		return nil
	}
	return []sdk.Option{sdk.WithTLS(c.Credentials.TLS), sdk.WithToken(c.Credentials.Token)}
}

// connectionOf numbers the connections: the towers' first, then one for HTTP.
func (r *run) connectionOf(process int) int {
	if process >= r.config.Towers {
		return len(r.network.clients) - 1
	}
	return process / r.config.PerConnection
}

func (l *load) noteRefusal(tower int) {
	if !hasSmallBuffer(tower) {
		l.overflows.Add(1)
	}
}

// drain moves into the record at least all that happened before now. The SDK
// tells which events it made, and the fleet when each change truly happened.
func (l *load) drain(r *record, h *history, now int64) {
	records := l.fleet.Drain()
	acks := make([][]ack, len(l.outboxes))
	add := func(process int, f *fact, heard []towers.Heard) {
		r.add(r.processes[process], f, heard)
		h.sent(r.processes, process, f, heard)
	}
	for i := range l.outboxes {
		o := &l.outboxes[i]
		o.mu.Lock()
		if i < len(l.pending) {
			l.pending[i] = append(l.pending[i], o.facts...)
		} else {
			for j := range o.facts {
				add(i, &o.facts[j], o.heard[j])
			}
		}
		acks[i], o.facts, o.heard, o.acks = o.acks, o.facts[:0], o.heard[:0], nil
		o.mu.Unlock()
	}
	taken := make([]int, len(l.pending))
	// advance records a tower's events for as long as they are wanted, and
	// returns the next one.
	advance := func(tower int, wanted func(*fact) bool) *fact {
		for facts := l.pending[tower]; taken[tower] < len(facts); taken[tower]++ {
			f := &facts[taken[tower]]
			if !wanted(f) {
				return f
			}
			add(tower, f, nil)
		}
		return nil
	}
	for _, group := range records {
		heard := group.Heard
		for i := range group.Changes {
			c, tower := &group.Changes[i], int(group.Changes[i].Tower)
			own := heard[:c.Heard]
			heard = heard[c.Heard:]
			// A refused change's own Seq and At are read after the call. By then the SDK
			// may have found room, and made an event of that very change.
			ended := l.newest[tower]
			l.newest[tower] = c.Seq
			if c.Refused {
				advance(tower, func(f *fact) bool { return f.at <= c.At })
				r.findings.checked(P6, 1)
				r.processes[tower].refuse(ended, c.At)
				l.noteRefusal(tower)
				continue
			}
			f := advance(tower, func(f *fact) bool { return f.incarnation != c.Incarnation || f.seq != c.Seq })
			if f == nil || !f.state || f.channel != int16(c.Channel) || f.reading != c.Reading {
				r.findings.broken(P6, "%s was told that its change at %s was taken, but no event says so", r.processes[tower].name, clock(c.At))
				continue
			}
			f.at, f.exact = c.At, true
			add(tower, f, own)
			taken[tower]++
		}
	}
	for tower, facts := range l.pending {
		advance(tower, func(f *fact) bool { return f.at <= now })
		l.pending[tower] = facts[:copy(facts, facts[taken[tower]:])]
	}
	for i, p := range r.processes {
		takeAcks(p, acks[i], h)
		p.noteWait(now)
	}
}

func takeAcks(p *process, acks []ack, h *history) {
	for i, a := range acks {
		p.noteWait(a.at)
		p.acknowledge(a.incarnation, a.seq)
		if i == len(acks)-1 || acks[i+1].incarnation != a.incarnation {
			h.acknowledged(p, a)
		}
	}
}
