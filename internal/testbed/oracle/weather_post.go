package oracle

import (
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// node is one run of the node that measures. Its instants are true times from boot.
type node struct {
	*refclock.View
	// base is what its reference clock read at boot. It differs from run to run of
	// the tests, so it is added to each reading and drops out of the bounds.
	base int64
}

const boot = origin - 10*second

// runs has enough for one restart.
var runs = sync.OnceValue(func() (nodes [2]node) {
	for i := range nodes {
		clock := refclock.New(refclock.Config{NeverPauses: true})
		clock.SetLimits(time.Duration(Epsilon), 0.001)
		nodes[i] = node{clock.View(), clock.View().AppendReadings(nil, 0, 0)[0].At}
	}
	return nodes
})

// sender posts a process's events over HTTP, one request at a time.
type sender struct {
	*Day
	who int
	// free is the true time at which the newest answer came, with ticket.
	free int64
	// posted is the true time of the newest event that was sent.
	posted  int64
	ticket  []byte
	encoder event.Encoder
}

func (d *Day) post(who int, events []*Event) {
	s, rng := sender{Day: d, who: who, free: boot}, d.rng(who, 3)
	linger := []int64{0, 20 * ms, 80 * ms}[rng.IntN(3)]
	for len(events) > 0 {
		first, n := events[0], 1
		if first.Seq == 1 {
			if s.ticket, s.encoder = nil, (event.Encoder{}); first.manner.Warm {
				s.request(nil, max(s.free, first.True-100*ms))
			}
		}
		leaves := s.awake(max(s.free, first.True+linger) + ms/50 + d.rng(int(first.True), 4).Int64N(ms/10))
		for n < len(events) && events[n].Seq > 1 && events[n].True < leaves {
			n++
		}
		s.request(events[:n], leaves)
		events = events[n:]
	}
}

func (s *sender) steady(t int64) int64 { return t - boot + s.moved(s.who, t, Freeze) }

// awake returns the first true time from t on at which the process is not frozen.
func (s *sender) awake(t int64) int64 {
	for m := range s.of(s.who, Freeze) {
		if origin+m.At <= t {
			t = max(t, origin+m.At-m.Size)
		}
	}
	return t
}

func (s *sender) delay(way MishapKind, t int64) (delay int64) {
	for m := range s.of(s.who, way) {
		if m.At == 0 || origin+m.At <= t {
			delay = m.Size
		}
	}
	return delay + ms/20 + s.rng(int(t), 5).Int64N(ms/5)
}

// stall returns how long the next events to be sent are held up.
func (s *sender) stall(events []*Event) (by int64) {
	for m := range s.of(s.who, Stall) {
		if len(events) > 0 && s.posted < origin+m.At && origin+m.At <= events[len(events)-1].True {
			by += m.Size
		}
	}
	return by
}

func (s *sender) glance(e *Event, by node) refclock.Glance {
	return refclock.Glance{Before: s.steady(e.True), Reading: e.Time + by.base, After: s.steady(e.True)}
}

// runAt returns which run of the node measures at a true time.
func (w *Weather) runAt(t int64) int {
	for m := range w.of(0, NewReference) {
		if origin+m.At <= t {
			return 1
		}
	}
	return 0
}

func (s *sender) request(events []*Event, leaves int64) {
	arrives := leaves + s.delay(PathUp, leaves) + s.stall(events)
	run := s.runAt(arrives)
	n := runs()[run]
	request := refclock.NewRequest(s.ticket, s.steady(s.free), s.steady(leaves), n.Drift())
	request.Slewing = s.slewed(arrives-second, arrives) > 5*ms
	shares := make([]*refclock.Run, len(events))
	var share *refclock.Run
	for i, e := range events {
		if e.manner.Measured {
			request.Count(e.Process, uint64(i+1))
			share = request.Add(share, s.glance(e, n), e.Process, events[0].Seq-1)
			shares[i] = share
		}
	}
	measurable := request.Arrive(n.View, arrives-boot)
	for from, to := 0, 1; from < len(events); from, to = to, to+1 {
		for to < len(events) && shares[to] == shares[from] {
			to++
		}
		var m event.Measurement
		if measurable && shares[from] != nil {
			m = request.Measure(n.View, shares[from])
		}
		s.save(events[from:to], s.dated(m, run, events[from].True, events[to-1].True, arrives), arrives)
	}
	answered := arrives + ms/2
	s.ticket, s.free = request.Ticket(n.View, answered-boot), s.awake(answered+s.delay(PathDown, answered))
}

// dated puts a measurement in terms of the nodes' wall clocks, and names its reference alike in every run of the tests.
// Its events span the true times from and to.
func (s *sender) dated(m event.Measurement, run int, from, to, arrives int64) event.Measurement {
	m.Arrived = (s.ClusterTime(arrives) + event.ArrivalGrain - 1) &^ (event.ArrivalGrain - 1)
	m.Slewing = s.slewed(arrives-second, arrives) > 5*ms && s.ClusterTime(arrives) > s.medianWall(arrives)
	if m.N > 0 {
		m.Wall = s.ClusterTime(arrives) - (arrives - boot) + s.slewed((from+to)/2, arrives)
		blur := max(s.slewed(from, to), 0) / 2
		m.Bounds[0].Lo, m.Bounds[0].Hi = m.Bounds[0].Lo-blur, m.Bounds[0].Hi+blur
		m.Proper()[0].Ref = uint64(1 + run)
	}
	return m
}

func (s *sender) save(events []*Event, m event.Measurement, arrives int64) {
	for _, e := range events {
		e.Measured, e.arrives, s.posted = m, arrives, e.True
		s.encoder.Add(&e.Event)
	}
	frame := s.encoder.Cut(nil)
	frame.Measured = m
	s.Posts = append(s.Posts, Post{frame, arrives})
}
