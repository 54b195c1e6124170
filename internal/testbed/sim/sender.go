package sim

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// sender is one process's client. It keeps a few frames in flight to one node,
// and moves to another after a refusal or a silence.
type sender struct {
	towers *Towers
	events []event.Event
	frames []jsonl.Frame
	// Frames before saved are acknowledged, and those before sent are on their way.
	saved, sent int
	node        uint64
	// attempt tells a stale answer from a current one.
	attempt  int
	deadline time.Duration
	// The shard has held so many of the events since log time heldAt, unless it has forgotten them.
	held      uint64
	heldAt    time.Duration
	forgotten bool
}

const (
	senderWindow   = 4
	senderPatience = 500 * ms
	// The frames are spread over this long, so that the storm has them all through.
	sendingLasts = 6 * time.Second
)

func newSenders(t *Towers) (senders []*sender) {
	for _, e := range t.execution.Events {
		i := slices.IndexFunc(senders, func(s *sender) bool { return s.events[0].Process == e.Process })
		if i < 0 {
			i, senders = len(senders), append(senders, &sender{towers: t, node: 1})
		}
		senders[i].events = append(senders[i].events, e.Event)
	}
	for _, s := range senders {
		s.events[len(s.events)-1].Last = true
		var framer jsonl.Framer
		for i := range s.events {
			if err := framer.Add(&s.events[i], i); err != nil {
				t.world.Failf("cannot frame an event: %v", err)
			}
			if t.world.chance(0.4) || i == len(s.events)-1 {
				s.frames = append(s.frames, framer.Flush()...)
			}
		}
	}
	return senders
}

func (s *sender) offer(m *monitor) {
	w := s.towers.world
	if w.now > s.deadline {
		s.move()
	}
	due := min(len(s.frames), s.saved+senderWindow)
	if !s.towers.hurry {
		due = min(due, int(time.Duration(len(s.frames))*w.now/sendingLasts))
	}
	for s.node == m.ID && s.sent < due && s.mayPipeline() {
		f, attempt := &s.frames[s.sent].Frame, s.attempt
		s.sent++
		m.outbox.Add(f, m.shard.Handle(f.Stream), receipt{s, s.sent, attempt}, false, w.Now)
		if s.attempt != attempt {
			return
		}
	}
}

// mayPipeline holds a new incarnation back, since it would seal the old one
// at whatever had been saved.
func (s *sender) mayPipeline() bool {
	return s.frames[s.sent].Stream == s.frames[s.saved].Stream
}

func (s *sender) move() {
	w := s.towers.world
	s.node, s.sent, s.deadline = w.members[w.Rand.IntN(len(w.members))], s.saved, w.now+senderPatience
	s.attempt++
}

// receipt awaits the outcome of the frame before end.
type receipt struct {
	*sender
	end, sentIn int
}

// Done implements ingest.Receipt.
func (r receipt) Done(_ uint64, o wire.Outcome) {
	w := r.towers.world
	switch {
	case r.sentIn != r.attempt:
	case o.Code != wire.Saved:
		r.move()
	case w.chance(w.net.noise):
		w.Stats["acknowledgements lost"]++
	default:
		r.saved, r.deadline = max(r.saved, r.end), w.now+senderPatience
	}
}
