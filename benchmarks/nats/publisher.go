package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/synadia-io/orbit.go/jetstreamext"
)

const (
	// largestMessage stays under the servers' default limit on a payload.
	largestMessage = 900 << 10
	// fastAcks is how many of a fast batch's acknowledgements may be outstanding.
	fastAcks = 2
)

// noise stands for records. The servers compress a large message, which they can
// do to zeros and not to skewmon's frames.
var noise = func() []byte {
	b := make([]byte, 2*largestMessage)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // It never fails.
	return b
}()

// publisher is one connection.
type publisher struct {
	*load
	js jetstream.JetStream
	// At each flush, every subject gets a message with the records of so many towers.
	subjects []string
	towers   int
	phase    time.Duration
	publish  func(ctx context.Context, message []byte) error
	unacked  atomic.Int64
}

func newPublisher(l *load, c *cluster, index, first, towers int) (*publisher, error) {
	stream, node := index%l.Streams, index%nodeCount
	if l.Streams > 1 {
		node = c.leaders[stream]
	}
	conn, js, err := c.connect(node)
	if err != nil {
		return nil, err
	}
	p := &publisher{load: l, js: js, subjects: []string{streamName(stream) + ".all"}, towers: towers}
	if l.Subjects {
		p.subjects, p.towers = make([]string, towers), 1
		for i := range p.subjects {
			p.subjects[i] = streamName(stream) + "." + strconv.Itoa(first+i)
		}
	}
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
	p.publish = p.toEach(func(subject string, message []byte) error {
		p.unacked.Add(1)
		return conn.PublishRequest(subject, inbox, message)
	})
	_, err := conn.Subscribe(inbox, func(m *nats.Msg) {
		p.unacked.Add(-1)
		if timed && len(m.Data) > 0 && !bytes.Contains(m.Data, []byte(`"error"`)) {
			p.acknowledged()
		}
	})
	return err
}

func (p *publisher) useFast() error {
	batch, err := jetstreamext.NewFastPublisher(p.js, jetstreamext.FastPublishFlowControl{Flow: p.Flow, MaxOutstandingAcks: fastAcks, AckTimeout: readyWithin})
	p.publish = p.toEach(func(subject string, message []byte) error {
		_, err := batch.Add(subject, message)
		return err
	})
	return err
}

func (p *publisher) toEach(send func(subject string, message []byte) error) func(context.Context, []byte) error {
	return func(_ context.Context, message []byte) (err error) {
		for i := 0; i < len(p.subjects) && err == nil; i++ {
			err = send(p.subjects[i], message)
		}
		return err
	}
}

// publishAtomic waits until all its messages are saved.
func (p *publisher) publishAtomic(ctx context.Context, message []byte) error {
	messages := make([]*nats.Msg, len(p.subjects))
	for i, subject := range p.subjects {
		messages[i] = &nats.Msg{Subject: subject, Data: message}
	}
	_, err := jetstreamext.PublishMsgBatch(ctx, p.js, messages)
	return err
}

func (p *publisher) message(from, to time.Duration) []byte {
	header := order.AppendUint32(order.AppendUint64(order.AppendUint64(nil, uint64(from)), uint64(to)), uint32(p.towers))
	return slices.Concat(header, noise[rand.N(largestMessage/2):][:p.records(p.towers, from, to)*int64(p.Bytes)])
}

// run is open loop: records that could not be sent in time go with the next message.
func (p *publisher) run(ctx context.Context) error {
	end := p.Warmup + p.Duration
	longest := time.Duration(float64(time.Second) * largestMessage / float64(p.towers*p.Rate*p.Bytes))
	for sent := time.Duration(0); sent < end && time.Since(p.began) < end+drainWithin; {
		time.Sleep(p.Flush - (time.Since(p.began)+p.phase)%p.Flush)
		for now := min(time.Since(p.began), end); sent < now && (p.Window == 0 || p.unacked.Load() < int64(p.Window)); {
			to := min(now, sent+longest)
			if err := p.publish(ctx, p.message(sent, to)); err != nil {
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
