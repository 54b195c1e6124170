package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
)

// A message starts with the span of time that its records cover, in nanoseconds
// since the load began, and the number of towers that they come from.
const (
	headerBytes = 8 + 8 + 4
	// spanSteps is the number of points at which a message's delays are recorded.
	spanSteps = 8
)

var order = binary.LittleEndian

// load is the publishers and the consumers of one run.
type load struct {
	settings
	publishers []*publisher

	mu     sync.Mutex
	began  time.Time
	delays referee.Delays
	// delivered counts the measured records that reached a consumer.
	delivered int64
	lastAck   time.Time
	stall     time.Duration
}

func newLoad(ctx context.Context, s settings, c *cluster) (*load, error) {
	l := &load{settings: s, delays: referee.NewDelays()}
	for stream, leader := range c.leaders {
		if err := l.consume(ctx, c, stream, leader); err != nil {
			return nil, err
		}
	}
	for first := 0; first < s.Towers; first += s.PerConnection {
		p, err := newPublisher(l, c, len(l.publishers), first, min(s.PerConnection, s.Towers-first))
		if err != nil {
			return nil, err
		}
		l.publishers = append(l.publishers, p)
	}
	return l, nil
}

func (l *load) begin(at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.began = at
}

// consume uses the cheapest consumer there is: pushed, in memory, unreplicated,
// unacknowledged and on the stream's leader. Unlike a skewmon subscriber, it does
// not survive its node.
func (l *load) consume(ctx context.Context, c *cluster, stream, node int) error {
	conn, js, err := c.connect(node)
	if err != nil {
		return err
	}
	name, inbox := streamName(stream), conn.NewInbox()
	if l.Republish {
		inbox = savedPrefix + name + ".*"
	}
	subscription, err := conn.Subscribe(inbox, l.deliver)
	if err != nil {
		return err
	}
	if err := subscription.SetPendingLimits(-1, -1); err != nil || l.Republish {
		return cmp.Or(err, conn.Flush())
	}
	// The servers choose a consumer's node, and a follower hears of a commit late.
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	return retry(ctx, func() error {
		consumer, err := js.CreatePushConsumer(ctx, name, jetstream.ConsumerConfig{
			DeliverSubject: inbox, AckPolicy: jetstream.AckNonePolicy, Replicas: 1, MemoryStorage: true,
		})
		if err != nil || consumer.CachedInfo().Cluster.Leader == strconv.Itoa(node) {
			return err
		}
		return errors.Join(fmt.Errorf("the consumer of %s is not on its leader", name), js.DeleteConsumer(ctx, name, consumer.CachedInfo().Name))
	})
}

// records is how many intervals some towers make between two times.
func (s *settings) records(towers int, from, to time.Duration) int64 {
	upTo := func(t time.Duration) int64 { return t.Microseconds() * int64(s.Rate) / 1e6 }
	return int64(towers) * max(0, upTo(to)-upTo(from))
}

func (l *load) deliver(m *nats.Msg) {
	arrived := time.Now()
	if len(m.Data) < headerBytes {
		return
	}
	from, to, towers := time.Duration(order.Uint64(m.Data)), time.Duration(order.Uint64(m.Data[8:])), int(order.Uint32(m.Data[16:]))
	from = max(from, l.Warmup)
	l.mu.Lock()
	defer l.mu.Unlock()
	at := func(step int64) time.Duration { return from + time.Duration(int64(to-from)*step/spanSteps) }
	for step := range int64(spanSteps) {
		a, b := at(step), at(step+1)
		l.record(arrived.Sub(l.began)-(a+b)/2, l.records(towers, a, b))
	}
	l.delivered += l.records(towers, from, to)
}

func (l *load) record(delay time.Duration, records int64) {
	if records > 0 {
		_ = l.delays.RecordValues(delay.Microseconds(), records) // No run lasts the histogram's hour.
	}
}

// acknowledged notes that the first stream saved something.
func (l *load) acknowledged() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if now.Sub(l.began) > l.Warmup && !l.lastAck.IsZero() {
		l.stall = max(l.stall, now.Sub(l.lastAck))
	}
	l.lastAck = now
}

func (l *load) undelivered() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records(l.Towers, l.Warmup, l.Warmup+l.Duration) - l.delivered
}

func (l *load) report(r *result) {
	r.Undelivered = l.undelivered()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Kill {
		// A stream that never came back has stalled until now.
		r.Stall = float64(max(l.stall, time.Since(l.lastAck)).Milliseconds())
		return
	}
	l.record(drainWithin, r.Undelivered)
	r.IntervalsPerSecond = float64(l.delivered) / l.Duration.Seconds()
	r.P50, r.P99, r.Max = l.delays.Millis(50), l.delays.Millis(99), l.delays.Millis(100)
}
