package refclock

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	ticketVersion = 1
	// The events of a request share a measurement while they span no more than
	// longestRun, and their clock keeps within widestRun of the steady one.
	longestRun, widestRun = int64(100 * time.Millisecond), int64(50 * time.Microsecond)
)

// ticket is all that the SDK and its node would remember of one another. An HTTP
// sender hands it back, so it needs no logic of its own, and may change nodes at will.
type ticket struct {
	// floors come from earlier answers, the last of them heard at the sender's instant
	// heardAt. readings are this answer's, and serve only the events after it arrives.
	floors   Floors
	heardAt  int64
	readings []Reading
	gauge    Gauge
	// trend follows the reference trendRef, which read about left when the answer left.
	trend    trend
	trendRef uint64
	left     int64
}

func (t *ticket) visit(c *serial.Codec) {
	serial.Ints(c, &t.floors.n)
	if t.floors.n < 0 || t.floors.n > event.MaxBounds {
		t.floors.n = 0
	}
	for i := range t.floors.refs[:t.floors.n] {
		h := &t.floors.refs[i]
		serial.Ints(c, &h.ref)
		serial.Ints(c, &h.best, &h.bestAt, &h.newest)
	}
	serial.Slice(c, &t.readings, func(r *Reading) {
		serial.Ints(c, &r.Ref)
		serial.Ints(c, &r.At)
	})
	g := &t.gauge
	serial.Ints(c, &g.ref, &t.trendRef)
	serial.Ints(c, &g.ceiling, &g.ceilingAt, &g.usual, &g.usualAt, &g.distrustUntil, &t.heardAt, &t.left, &t.trend.period, &t.trend.end)
	var last sample
	serial.Slice(c, &t.trend.periods, func(p *trips) {
		for _, s := range []*sample{&p.out, &p.back} {
			serial.Near(c, &s.at, last.at)
			serial.Near(c, &s.offset, last.offset)
			last = *s
		}
	})
}

// Request measures the clock behind one HTTP request. The zero value is one without
// a ticket, which measures nothing.
type Request struct {
	ticket
	// The answer with the ticket reached the sender by its instant
	// received, and this request left it no earlier than sent.
	received, sent int64
	// fresh are the floors with that answer, and caughtUp says that some event followed it.
	fresh    Floors
	caughtUp bool
	path     Path
	// next is the gauge after the newest run.
	next Gauge
}

// Run is consecutive events of one stream that share a measurement.
type Run struct{ evidence Evidence }

// NewRequest reads a ticket. One that it cannot read, as another version's, counts as none.
func NewRequest(text []byte, received, sent int64, drift Drift) *Request {
	r := &Request{received: received, sent: sent}
	c := serial.Reader(ticketVersion, ticketVersion, text)
	r.visit(c)
	if c.Close() != nil || len(r.trend.periods) > maxPeriods {
		return &Request{}
	}
	if len(r.trend.periods) > 0 {
		r.trend.fit(drift)
	}
	r.floors.drift, r.next = drift, r.gauge
	r.fresh = r.floors.Heard(r.readings, 0, received, drift)
	return r
}

// Add puts an event in its stream's run, which may be nil, or else begins another. It returns
// the run that has the event. Earlier requests held the stream's events up to the seq acked.
func (r *Request) Add(run *Run, g Glance, acked uint64) *Run {
	fresh := g.Before >= r.received
	r.caughtUp = r.caughtUp || fresh
	if run != nil && fresh == (run.evidence.First >= r.received) && g.Before >= run.evidence.First {
		longer := run.evidence
		longer.Add(g)
		if longer.Span <= longestRun && longer.Epoch.Width() <= widestRun {
			run.evidence = longer
			return run
		}
	}
	switch {
	case fresh:
		return &Run{r.fresh.Begin(g, acked)}
	case g.Before >= r.heardAt:
		return &Run{r.floors.Begin(g, 0)}
	}
	return &Run{new(Floors).Begin(g, 0)}
}

// Arrive notes that the request had reached the node by an instant. It reports
// whether Measure can be used, which takes a ticket from this cluster's references.
func (r *Request) Arrive(v *View, arrived int64) bool {
	now, left := v.source.monotonic(arrived), int64(math.MinInt64)
	for _, reading := range r.readings {
		for i := range v.refs {
			if _, ceiling, ok := v.refs[i].at(now, v.drift); ok && v.refs[i].ref == reading.Ref {
				left = max(left, reading.At-(ceiling-now)+v.drift.atLeast(r.sent-r.received)-tick)
			}
		}
	}
	if left == math.MinInt64 {
		return false
	}
	r.path.note(v, r.sent, left, arrived)
	if first := v.first(now); first.ref == r.trendRef {
		r.trend.add(trips{sample{r.sent, now + first.estimate - r.sent}, sample{r.received, r.left - r.received}}, v.drift)
		r.path.trend, r.path.shift = r.trend, first.estimate
	}
	return true
}

// Measure returns the measurement of a run.
func (r *Request) Measure(v *View, run *Run) event.Measurement {
	// The runs of several streams overlap, so each is compared with earlier requests.
	r.next = r.gauge
	return r.next.Measure(v, &run.evidence, &r.path)
}

// Stalled is Gauge.Stalled, for the run that was measured last.
func (r *Request) Stalled() bool { return r.next.Stalled() }

// Ticket returns the ticket for an answer that leaves no earlier than the instant now.
func (r *Request) Ticket(v *View, now int64) []byte {
	t, own := r.ticket, v.source.monotonic(now)
	// Until the sender has caught up, its next events may be older than the fresh floors.
	if r.caughtUp || t.floors.n == 0 {
		t.floors, t.heardAt = r.fresh, r.received
	}
	first := v.first(own)
	if first.ref != t.trendRef {
		t.trend, t.trendRef = trend{}, first.ref
	}
	t.readings, t.left, t.gauge = v.AppendReadings(nil, now, now), own+first.estimate, r.next
	c := serial.Writer(ticketVersion, nil)
	t.visit(c)
	return c.Bytes()
}
