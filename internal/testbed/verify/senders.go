package verify

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	senderChannels = 4
	senderTick     = 2 * time.Millisecond
	postEvery      = 20 * time.Millisecond
	// postTimeout is how long a sender waits for one answer before it resends.
	postTimeout = 2 * time.Second
	postBytes   = 1 << 20
	// senderBounds is how far the offsets that a sender reports reach from the truth.
	senderBounds = int64(100 * time.Microsecond)
)

// senders are the processes that post JSON. One goroutine plays them all, and
// they message each other at random, so that many pairs are ordered only
// through a third. Every second one reports its offset; the rest give no bounds.
type senders struct {
	all    []*sender
	first  int
	cancel context.CancelFunc
	done   sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
	// stopped senders make no more events.
	stopped bool
}

type sender struct {
	last   event.Event
	skew   int64
	parity towers.Parity
	outbox *outbox
	// stamps and heard are the messages that have arrived since the last event.
	stamps []event.Stamp
	heard  []towers.Heard
	// unsent holds the lines that have not been acknowledged, in batches.
	unsent []*batch
}

type batch struct {
	lines   []byte
	through ack
	posted  bool
}

func (r *run) startSenders(ctx context.Context, outboxes []outbox) *senders {
	ctx, cancel := context.WithCancel(ctx)
	s := &senders{first: r.config.Towers, cancel: cancel, random: rand.New(rand.NewPCG(r.config.Seed, 5))}
	for i := range outboxes {
		one := &sender{skew: s.random.Int64N(int64(spread)) - int64(spread/2), outbox: &outboxes[i]}
		one.last.Stream = event.Stream{Process: r.workload.names[s.first+i], Incarnation: 1}
		s.all = append(s.all, one)
	}
	for i, one := range s.all {
		poster := r.client(i)
		poster.SetDialer(func(ctx context.Context, _, address string) (net.Conn, error) {
			return r.network.clients[r.connectionOf(s.first)].dial(ctx, address)
		})
		s.done.Go(func() {
			defer poster.Close()
			every(ctx, postEvery, func() { s.post(ctx, one, poster, r.findings) })
		})
	}
	s.done.Go(func() { every(ctx, senderTick, s.play) })
	return s
}

func (s *senders) play() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < 3 && !s.stopped; i++ {
		from, to := s.random.IntN(len(s.all)), s.random.IntN(len(s.all))
		one, other := s.all[from], s.all[to]
		one.change(2*s.random.IntN(senderChannels/2)+int(one.parity.At(towers.Now(), parityLasts, s.random)), from%2 == 0)
		if from != to && len(other.stamps) < event.MaxStamps {
			ev := &one.last
			other.stamps = append(other.stamps, event.Stamp{Stream: ev.Stream, Seq: ev.Seq, Full: true, Time: ev.Time, HLC: ev.HLC})
			other.heard = append(other.heard, towers.Heard{Incarnation: ev.Incarnation, Seq: ev.Seq, From: int32(s.first + from)})
		}
	}
}

func (s *sender) change(channel int, bounded bool) {
	at := towers.Now()
	ev := event.Event{Stream: s.last.Stream, Seq: s.last.Seq + 1, Time: at + s.skew, HasState: true, State: channelState(channel), Received: s.stamps}
	ev.HLC.L = ev.Time
	for _, before := range append(slices.Clip(s.stamps), event.Stamp{HLC: s.last.HLC}) {
		if !before.HLC.Less(ev.HLC) {
			ev.HLC = event.HLC{L: before.HLC.L, C: before.HLC.C + 1}
		}
	}
	if ev.HasOffset = bounded && ev.Seq == 1; ev.HasOffset {
		ev.Offset = event.Range{Lo: s.skew - senderBounds, Hi: s.skew + senderBounds}
	}
	if n := len(s.unsent); n == 0 || s.unsent[n-1].posted || len(s.unsent[n-1].lines) > postBytes {
		s.unsent = append(s.unsent, &batch{})
	}
	b := s.unsent[len(s.unsent)-1]
	b.lines, b.through = jsonl.AppendEvent(b.lines, &ev), ack{incarnation: ev.Incarnation, seq: ev.Seq}

	o := s.outbox
	o.mu.Lock()
	o.facts = append(o.facts, fact{incarnation: ev.Incarnation, seq: ev.Seq, reading: ev.Time, at: at, channel: int16(channel), state: true, exact: true})
	o.heard = append(o.heard, s.heard)
	o.mu.Unlock()
	s.last, s.stamps, s.heard = ev, nil, nil
}

// post sends the oldest batch. It stays the oldest until it is acknowledged.
func (s *senders) post(ctx context.Context, one *sender, poster *client.Client, found *findings) {
	s.mu.Lock()
	if len(one.unsent) == 0 {
		s.mu.Unlock()
		return
	}
	b := one.unsent[0]
	b.posted = true
	s.mu.Unlock()

	err := postOnce(ctx, poster, b.lines, found)
	if client.Final(err) {
		found.broken(P1, "a good batch that ends with event %d/%d was refused for good: %v", b.through.incarnation, b.through.seq, err)
		s.crash(s.first + slices.Index(s.all, one))
	}
	if err != nil {
		return
	}
	one.outbox.acknowledge(b.through.incarnation, b.through.seq)
	s.mu.Lock()
	defer s.mu.Unlock()
	one.unsent = slices.DeleteFunc(one.unsent, func(o *batch) bool { return o == b })
}

// crash drops what a sender has not had acknowledged, and starts its next incarnation.
func (s *senders) crash(process int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	one := s.all[process-s.first]
	one.last.Incarnation++
	one.last.Seq, one.unsent, one.stamps, one.heard = 0, nil, nil, nil
}

func (s *senders) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
}

func (s *senders) close() {
	s.cancel()
	s.done.Wait()
}
