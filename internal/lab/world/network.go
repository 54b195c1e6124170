package world

import (
	"math/rand/v2"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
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
	// Sent is when it was sent, and Due when its delay is over, by the true clock.
	Sent, Due time.Duration
}

// spell is a fault of the network.
type spell struct {
	schedule.Fault
	// random picks the messages to lose. It is the spell's own, so that one that loses none changes nothing.
	random dice
	struck bool
}

func (f *spell) covers(m *Message) bool { return f.Start <= m.Sent && m.Sent < f.End }

// hits decides whether the spell loses or delays a message.
func (f *spell) hits(m *Message, towers int) bool {
	switch {
	case !f.covers(m):
		return false
	case f.Kind == scenario.Delay:
		return f.By > 0
	case f.Kind == scenario.Loss:
		if f.random.Rand == nil {
			f.random = newDice(f.Seed, uint64(m.From)) // so live processes draw differently
		}
		return f.random.Float64() < f.Share
	default:
		return f.Cuts(m.From, towers) != f.Cuts(m.To, towers)
	}
}

// send loses a message, or has the engine carry it.
func (w *World) send(m Message, random *rand.Rand) {
	if w.count(&w.Tally.Messages); m.Kind >= Request {
		w.count(&w.Tally.LockMessages)
	}
	n := &w.Network
	m.Sent = w.now
	delay, lost := n.Delay/2+exponential(random, n.Delay/2), random.Float64() < n.Loss
	if random.Float64() < n.SlowShare {
		delay += n.SlowDelay
		w.Log.hinderedMessage(&m, BySlowness, 0)
	}
	if lost {
		w.Log.hinderedMessage(&m, ByLoss, 0)
	}
	for i := range w.weather {
		f := &w.weather[i]
		if !f.hits(&m, len(w.towers)) {
			continue
		}
		delay, lost = delay+f.By, lost || f.Kind != scenario.Delay
		w.Log.hinderedMessage(&m, ByFault, f.Kind)
		if !f.struck {
			f.struck = true
			w.engine.Struck(Strike{At: w.now, Spell: f.Seed})
		}
	}
	if m.Due = w.now + delay; !lost {
		w.engine.Carry(&m)
	}
}

// Accept keeps a message until it is due.
func (w *World) Accept(m *Message) { w.at(m.Due, func(w *World) { w.deliver(m) }) }

// countArrival leaves out a message's wait for a paused tower, which is not the network's doing.
func (w *World) countArrival(m *Message) {
	arrived := w.now
	if m.To < len(w.towers) && w.towers[m.To] != nil && m.Due < w.towers[m.To].pausedUntil {
		arrived = m.Due
	}
	w.Tally.Arrivals, w.Tally.Transit = w.Tally.Arrivals+1, w.Tally.Transit+arrived-m.Sent
	for i := range w.weather {
		if f := &w.weather[i]; f.covers(m) {
			w.Tally.Delayed += f.By
		}
	}
}

// deliver hands over a message. It is lost if its addressee is not here.
func (w *World) deliver(m *Message) {
	if m.Kind != Refresh {
		w.countArrival(m)
	}
	switch {
	case m.To == len(w.towers) && w.service != nil:
		w.service.receive(m)
	case m.To < len(w.towers) && w.towers[m.To] != nil:
		t := w.towers[m.To]
		t.run(func(t *tower) { t.receive(m) })
	}
}
