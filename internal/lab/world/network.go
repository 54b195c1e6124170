package world

import (
	"math/rand/v2"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/lab"
)

// MessageKind says what a message is for.
type MessageKind uint8

// The kinds of message.
const (
	// Update tells a neighbour the sender's new state, and Refresh repeats it.
	// Hello also asks for the neighbour's, after a restart.
	Update MessageKind = iota
	Refresh
	Hello
	// Request asks the lock service for the sender's lock, or renews it.
	Request
	// Grant gives the lock, with the neighbours' latest states.
	Grant
	// Release gives it back with the sender's new state, and Released confirms that.
	Release
	Released
)

// News is one state of one tower.
type News struct {
	Tower int
	// Version rises with each of the tower's states, across restarts too.
	Version int64
	State   lab.State
	Stamp   Stamp
}

// Message goes between two towers, or a tower and the lock service, whose
// address is the number of towers.
type Message struct {
	Kind     MessageKind
	From, To int
	// Ticket names one use of a lock. Asked is when its holder last asked for it.
	Ticket int64
	Asked  time.Duration
	News   []News
	// Sent is when it was sent, by the true clock.
	Sent time.Duration
}

// send loses a message, or has the engine carry it once its delay is over.
func (w *World) send(m Message, random *rand.Rand) {
	if w.count(&w.Tally.Messages); m.Kind >= Request {
		w.count(&w.Tally.LockMessages)
	}
	n := &w.Network
	m.Sent = w.now
	delay, lost := n.Delay/2+exponential(random, n.Delay/2), random.Float64() < n.Loss
	if random.Float64() < n.SlowShare {
		delay += n.SlowDelay
	}
	for i := range w.weather {
		switch f := &w.weather[i]; {
		case w.now < f.Start || w.now >= f.End:
		case f.Kind == scenario.Delay:
			delay += f.By
		case f.Kind == scenario.Loss:
			lost = lost || random.Float64() < f.Share
		default:
			lost = lost || f.Cuts(m.From, len(w.towers)) != f.Cuts(m.To, len(w.towers))
		}
	}
	if !lost {
		w.agenda.add(w.now+delay, nil, func() { w.engine.Carry(&m) })
	}
}

// Receive hands over a message. It is lost if its addressee is not here.
func (w *World) Receive(now time.Duration, m *Message) {
	if w.now = now; m.Kind != Refresh {
		w.Tally.Arrivals, w.Tally.Transit = w.Tally.Arrivals+1, w.Tally.Transit+now-m.Sent
	}
	switch {
	case m.To == len(w.towers) && w.service != nil:
		w.service.receive(m)
	case m.To < len(w.towers) && w.towers[m.To] != nil:
		t := w.towers[m.To]
		t.run(func() { t.receive(m) })
	}
}
