package sdk

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
)

const (
	// A connection waits queueShare times as long between flushes as its packets wait in
	// queues. Each then keeps only a small part of one packet queued, however many there are.
	queueShare = 16
	// queueSlack is the wait that does not count, with a quarter of the quickest round trip.
	queueSlack = time.Millisecond
	// Any network carries one flush to a node in surelyCarried. Waits that remain at that rate are not the clients' doing.
	surelyCarried = time.Millisecond
	// The stretch halves in stretchHalfLife, unless something raises it again.
	stretchHalfLife = 2 * time.Second
	longestStretch  = 2 * time.Second
	// The quickest round trip is remembered for one or two of floorLife, since routes change.
	floorLife = int64(4 * time.Second)
)

// networkTime is a round trip without the time that the node kept the batch, given a
// reply that arrived at the instant at. It is 0 if the reply does not show that.
func networkTime(m *wire.Reply, at int64) time.Duration {
	if m.Echo == 0 || len(m.Readings) == 0 {
		return 0
	}
	var kept int64
	for _, r := range m.Readings {
		kept = max(kept, r.At-r.Ceiling)
	}
	return time.Duration(max(at-m.Echo-kept, 1))
}

// queueGauge tells from one connection's round trips how long its packets wait.
type queueGauge struct {
	previous time.Duration
	// floor is the quickest round trip since the instant floorAt, and oldFloor that of the period before.
	floor, oldFloor time.Duration
	floorAt         int64
}

// wait takes a round trip. One slow trip shows nothing, as either end may have been preempted.
func (g *queueGauge) wait(trip time.Duration, now int64) time.Duration {
	if g.floor == 0 {
		g.floor = trip
	}
	if now-g.floorAt > floorLife {
		g.floor, g.oldFloor, g.floorAt = trip, g.floor, now
	}
	both := min(trip, g.previous)
	g.floor, g.previous = min(g.floor, trip), trip
	quickest := min(g.floor, g.oldFloor)
	return max(both-quickest-quickest/4-queueSlack, 0)
}

// pace is a link's congestion control. TCP's own cannot go below a few packets a round
// trip, which from a thousand clients is far more than a small network carries. Nor
// does a node see the packets that never reach it.
//
// The stretch is the shortest flush interval that the network seems to bear. It is 0 on a
// good one. A connection that several processes share gets the packets of them all.
type pace struct {
	stretch time.Duration
	// at is the instant for which the stretch holds.
	at int64
	// asked is the node's flush interval when the stretch was last raised.
	asked time.Duration
}

// ease lets the stretch fall until the instant now.
func (p *pace) ease(now int64) {
	p.stretch = time.Duration(float64(p.stretch) * math.Exp2(float64(p.at-now)/float64(stretchHalfLife)))
	p.at = now
}

// inForce is the stretch that the link keeps to. A slight one comes of a single hiccup. It would
// put the link out of step with the others for seconds, and spare the network little. It stays slight if the
// node, which met the same hiccup, then goes back to a shorter interval.
func (p *pace) inForce(asked time.Duration) time.Duration {
	if p.stretch > 2*max(asked, p.asked) {
		return p.stretch
	}
	return 0
}

// share is a connection's part in its node's load.
type share struct {
	// asked is the node's flush interval.
	asked time.Duration
	// processes use the connection, and clients is how many connections the node has.
	processes, clients int
}

// queued takes a wait in the network's queues. One shorter than the flush interval is
// the clients' own burst, which is gone before the next, and which the node sees too.
func (p *pace) queued(wait time.Duration, s share) {
	if wait < s.asked {
		return
	}
	p.raise(min(queueShare*wait, time.Duration(s.clients)*surelyCarried), max(p.stretch, s.asked)*3/2, s)
}

// unanswered takes a silence that has ended. Without a queue, only losses show a full network.
func (p *pace) unanswered(silence time.Duration, s share) {
	p.raise(silence, max(p.stretch, s.asked)*2, s)
}

func (p *pace) raise(wanted, most time.Duration, s share) {
	if wanted /= time.Duration(max(s.processes, 1)); wanted > s.asked {
		p.stretch, p.asked = max(p.stretch, min(wanted, most, longestStretch)), s.asked
	}
}
