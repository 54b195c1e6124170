package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/synadia-io/orbit.go/jetstreamext"
)

const (
	// largestMessage stays under the servers' default limit on a payload.
	largestMessage = 900 << 10
	// A fast batch is acknowledged every fastFlow messages, and may have
	// fastAcks of those outstanding.
	fastFlow = 10
	fastAcks = 2
)

// publisher is one connection.
type publisher struct {
	*load
	js      jetstream.JetStream
	subject string
	towers  int
	phase   time.Duration
	// publish sends the records of one span of time.
	publish func(ctx context.Context, from, to time.Duration) error
	unacked atomic.Int64
}

func newPublisher(l *load, c *cluster, index, towers int) (*publisher, error) {
	stream, node := index%l.Streams, index%nodeCount
	if l.Streams > 1 {
		node = c.leaders[stream]
	}
	conn, js, err := c.connect(node)
	if err != nil {
		return nil, err
	}
	p := &publisher{load: l, js: js, subject: streamName(stream), towers: towers}
	if !l.Aligned {
		p.phase = rand.N(l.Flush)
	}
	switch l.Mode {
	case "fast":
		err = p.useFast()
	case "atomic":
		p.publish = p.publishAtomic
	default:
		err = p.usePlain(conn, stream == 0)
	}
	return p, err
}

func (p *publisher) usePlain(conn *nats.Conn, timed bool) error {
	inbox := conn.NewInbox()
	p.publish = func(_ context.Context, from, to time.Duration) error {
		p.unacked.Add(1)
		return conn.PublishRequest(p.subject, inbox, p.message(p.towers, from, to))
	}
	_, err := conn.Subscribe(inbox, func(m *nats.Msg) {
		p.unacked.Add(-1)
		if timed && len(m.Data) > 0 && !bytes.Contains(m.Data, []byte(`"error"`)) {
			p.acknowledged()
		}
	})
	return err
}

func (p *publisher) useFast() error {
	batch, err := jetstreamext.NewFastPublisher(p.js, jetstreamext.FastPublishFlowControl{Flow: fastFlow, MaxOutstandingAcks: fastAcks, AckTimeout: readyWithin})
	p.publish = func(_ context.Context, from, to time.Duration) error {
		_, err := batch.Add(p.subject, p.message(p.towers, from, to))
		return err
	}
	return err
}

// publishAtomic sends a message for each tower, and waits until all are saved.
func (p *publisher) publishAtomic(ctx context.Context, from, to time.Duration) error {
	messages := make([]*nats.Msg, p.towers)
	for i := range messages {
		messages[i] = &nats.Msg{Subject: p.subject, Data: p.message(1, from, to)}
	}
	_, err := jetstreamext.PublishMsgBatch(ctx, p.js, messages)
	return err
}

func (p *publisher) message(towers int, from, to time.Duration) []byte {
	header := order.AppendUint32(order.AppendUint64(order.AppendUint64(nil, uint64(from)), uint64(to)), uint32(towers))
	return slices.Concat(header, make([]byte, p.records(towers, from, to)*int64(p.Bytes)))
}

// run is open loop: records that could not be sent in time go with the next message.
func (p *publisher) run(ctx context.Context) error {
	end := p.Warmup + p.Duration
	longest := time.Duration(float64(time.Second) * largestMessage / float64(p.towers*p.Rate*p.Bytes))
	for sent := time.Duration(0); sent < end && time.Since(p.began) < end+drainWithin; {
		time.Sleep(p.Flush - (time.Since(p.began)+p.phase)%p.Flush)
		for now := min(time.Since(p.began), end); sent < now && (p.Window == 0 || p.unacked.Load() < int64(p.Window)); {
			to := min(now, sent+longest)
			if err := p.publish(ctx, sent, to); err != nil {
				return err
			}
			sent = to
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
