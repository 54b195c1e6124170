package clockworld

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// reply left the node at a reading of its clock, and was heard at one of the sender's steady clock.
type reply struct {
	left, heard int64
	acked       uint64
}

// frame is a run of events. replies came before its first, and latest before it was sent.
type frame struct {
	events  []*happening
	replies []reply
	latest  reply
	// sent is by the steady clock, arrived by the node's, and arrivedAt by true time.
	sent, arrived, arrivedAt int64
	// reconnects says that it is the first on a new connection.
	reconnects bool
}

// Arrival is a frame, and the true time since the story began at which the node had it.
type Arrival struct {
	event.Frame
	At time.Duration
}

// Play returns the story's frames, in their order of arrival. It may be called once.
func (s *Story) Play() (arrivals []Arrival) {
	r := rand.New(rand.NewPCG(s.seed, 2))
	for _, e := range s.plan(r) {
		s.p[e.process].record(e)
	}
	var frames []*frame
	for i := range s.p {
		s.send(&s.p[i], r)
		frames = append(frames, s.p[i].frames...)
	}
	slices.SortStableFunc(frames, func(a, b *frame) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	view := refclock.SimulatedView(Epsilon, s.nodePauses != nil)
	var links [len(names)]link
	for _, f := range frames {
		i := f.events[0].process
		l := &links[i]
		if f.reconnects {
			l.gauge, l.path = refclock.Gauge{}, refclock.Path{}
		}
		for _, e := range f.events {
			l.encoder.Add(&e.Event)
		}
		a := Arrival{l.encoder.Cut(nil), time.Duration(f.arrivedAt)}
		switch {
		case s.history:
			a.Measured.History = true
		case s.p[i].measured:
			a.Measured = l.measure(view, f)
		default:
			a.Measured.Arrived = view.Arrival(f.arrived)
		}
		arrivals = append(arrivals, a)
	}
	return arrivals
}

// link is what a client and its node keep of each other.
type link struct {
	encoder event.Encoder
	floors  refclock.Floors
	acked   uint64
	gauge   refclock.Gauge
	path    refclock.Path
}

func (l *link) measure(view *refclock.View, f *frame) event.Measurement {
	for _, r := range f.replies {
		l.floors, l.acked = l.floors.Heard(view.AppendReadings(nil, r.left, r.left), 0, r.heard, view.Drift()), r.acked
	}
	l.path.Note(view, f.sent, refclock.Lead(f.latest.left, f.latest.heard), f.arrived)
	glance := func(e *happening) refclock.Glance {
		return refclock.Glance{Before: e.steady, Reading: e.Time, After: e.steady}
	}
	evidence := l.floors.Begin(glance(f.events[0]), l.acked)
	for _, e := range f.events {
		evidence.Add(glance(e))
	}
	return l.gauge.Measure(view, &evidence, &l.path)
}

// send cuts a process's events into frames, and answers each batch.
func (s *Story) send(p *process, r *rand.Rand) {
	heardAt, arrivedAt, greetedAt := int64(-ms), int64(0), int64(0)
	replies := []reply{{s.clusterTime(-ms - p.down), p.steady(heardAt), 0}}
	var batch []*frame
	var f *frame
	given, latest := 0, 0
	for i, e := range p.events {
		if f == nil || !p.continues(f, e) {
			f = &frame{}
			for ; given < len(replies) && replies[given].heard <= e.steady; given++ {
				f.replies = append(f.replies, replies[given])
			}
			batch = append(batch, f)
		}
		f.events = append(f.events, e)
		if !e.flushes && i < len(p.events)-1 {
			continue
		}
		f = nil
		if len(p.reconnects) > 0 && p.reconnects[0] <= e.at {
			// It sends nothing more until the new node has greeted it.
			_, down := p.trips(e.at, r)
			left := max(e.at, arrivedAt)
			heardAt = max(heardAt+1, wake(p.freezes, left+down))
			replies = append(replies, reply{s.clusterTime(left), p.steady(heardAt), replies[len(replies)-1].acked})
			greetedAt, batch[0].reconnects, p.reconnects = heardAt, true, p.reconnects[1:]
		}
		if wake(p.cuts, e.at) != e.at || e.at < greetedAt {
			continue
		}
		up, down := p.trips(e.at, r)
		arrivedAt = max(arrivedAt+1, wake(s.nodePauses, e.at+up))
		for latest+1 < len(replies) && replies[latest+1].heard <= e.steady {
			latest++
		}
		for _, b := range batch {
			b.sent, b.arrived, b.arrivedAt, b.latest = e.steady, s.clusterTime(arrivedAt), arrivedAt, replies[latest]
		}
		p.frames, batch = append(p.frames, batch...), nil
		left := wake(s.nodePauses, arrivedAt+2*ms)
		heardAt = max(heardAt+1, wake(p.freezes, left+down))
		replies = append(replies, reply{s.clusterTime(left), p.steady(heardAt), e.Seq})
	}
}

// continues reports whether an event goes into a frame. As in the clients, a step or a slew of 50 µs begins another.
func (p *process) continues(f *frame, e *happening) bool {
	first, last := f.events[0], f.events[len(f.events)-1]
	slewed := abs(e.Time - e.steady - (first.Time - first.steady))
	return e.Step == 0 && e.Time >= last.Time && (!p.measured || slewed <= 50*us)
}

func (p *process) trips(t int64, r *rand.Rand) (up, down int64) {
	up, down = p.up+jitter(r, p.jitter), p.down+jitter(r, p.jitter)
	for _, w := range p.slowings {
		if w.has(t) {
			up, down = up+w.up, down+w.down
		}
	}
	return up, down
}

// jitter has the shape of the benchmark's network: three queues, and one trip in twenty held up.
func jitter(r *rand.Rand, scale int64) int64 {
	waits := r.ExpFloat64() + r.ExpFloat64() + r.ExpFloat64()
	if r.IntN(20) == 0 {
		waits += 11.4 * r.ExpFloat64()
	}
	return int64(waits * float64(scale))
}
