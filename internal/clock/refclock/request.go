package refclock

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	ticketVersion = 4
	// keptAnswers is how many a ticket recalls besides its own.
	keptAnswers = 4
	// The events of a request share a measurement while they span no more than
	// longestRun, and their clock keeps within widestRun of the steady one.
	longestRun, widestRun = int64(100 * time.Millisecond), int64(50 * time.Microsecond)
	// The cluster's time loses up to half a millisecond over longestSlewedRun.
	longestSlewedRun = event.SlewParts * int64(500*time.Microsecond)
)

// ticket is all that the SDK and its node would remember of one another. An HTTP
// sender hands it back, so it needs no logic of its own, and may change nodes at will.
type ticket struct {
	// earlier holds the newest answer that the sender's events had reached, and one that they have yet
	// to, and likewise for its slowest stream. readings are this answer's, and serve only the events after it arrives.
	earlier  []footing
	readings []Reading
	gauge    Gauge
	// trend follows the reference trendRef, which read about left when the answer left.
	trend    trend
	trendRef uint64
	left     int64
}

func (t *ticket) visit(c *serial.Codec) {
	serial.Slice(c, &t.earlier, func(a *footing) { a.visit(c) })
	serial.Slice(c, &t.readings, func(r *Reading) {
		serial.Ints(c, &r.Ref)
		serial.Ints(c, &r.At)
	})
	g := &t.gauge
	serial.Ints(c, &g.ref, &t.trendRef)
	serial.Ints(c, &g.ceiling, &g.ceilingAt, &g.usual, &g.usualAt, &g.distrustUntil, &t.left, &t.trend.period, &t.trend.end)
	serial.Ints(c, &g.rate.epoch, &g.rate.at, &g.rate.ppm)
	c.Bools(&g.rate.even)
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
	// answers are the earlier ones and that one. reached is the index of the last that some event followed,
	// and needed, if it lags, of the last that all of the sender's next events will follow.
	answers         []footing
	reached, needed int
	lags            bool
	// holds counts its own events.
	holds tally
	path  Path
	// next is the gauge after the newest run.
	next Gauge
	// Slewing says that the cluster's time moves quickly. A run is dated as a whole, so it must then be short.
	Slewing bool
}

// Run is consecutive events of one stream that share a measurement.
type Run struct {
	evidence Evidence
	// follows counts the request's answers that came before it.
	follows int
}

// NewRequest reads a ticket. One that it cannot read, as another version's, counts as none.
func NewRequest(text []byte, received, sent int64, drift Drift) *Request {
	r := &Request{received: received, sent: sent}
	c := serial.Reader(ticketVersion, ticketVersion, text)
	r.visit(c)
	if c.Close() != nil || len(r.trend.periods) > maxPeriods || len(r.earlier) > keptAnswers ||
		slices.ContainsFunc(r.earlier, func(a footing) bool { return len(a.since) > tallySlots }) {
		return &Request{}
	}
	if len(r.trend.periods) > 0 {
		r.trend.fit(drift)
	}
	newest := new(Floors)
	for i := range r.earlier {
		newest = &r.earlier[i].floors
		newest.drift = drift
	}
	r.answers = append(slices.Clone(r.earlier), footing{floors: newest.Heard(r.readings, 0, received, drift), heardAt: received})
	r.next = r.gauge
	return r
}

// Count notes that the request holds so many of one stream's events.
func (r *Request) Count(process string, events uint64) {
	n := r.holds.of(slotOf(process))
	*n = max(*n, events)
}

// Expect notes that later requests may hold events from the sender's instant oldest on, however new these are.
func (r *Request) Expect(oldest int64) { r.needed, r.lags = max(r.heardBy(oldest)-1, 0), true }

// heardBy counts the answers that had come by an instant of the sender's.
func (r *Request) heardBy(at int64) int {
	n := len(r.answers)
	for n > 0 && at < r.answers[n-1].heardAt {
		n--
	}
	return n
}

// Add puts an event in its stream's run, which may be nil, or else begins another. It returns
// the run that has the event. Earlier requests held the stream's events up to the seq sent.
func (r *Request) Add(run *Run, g Glance, process string, sent uint64) *Run {
	follows := r.heardBy(g.Before)
	r.reached = max(r.reached, follows-1)
	if run != nil && follows == run.follows && g.Before >= run.evidence.First {
		longer := run.evidence
		longer.Add(g)
		if longer.Span <= longestRun && (!r.Slewing || longer.Span <= longestSlewedRun) && longer.Epoch.Width() <= widestRun {
			run.evidence = longer
			return run
		}
	}
	if follows == 0 {
		return &Run{evidence: new(Floors).Begin(g, 0)}
	}
	a := &r.answers[follows-1]
	return &Run{a.floors.Begin(g, sent-min(*a.since.of(slotOf(process)), sent)), follows}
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
	r.path.outran = left > now+tick
	if first := v.first(now); first.ref == r.trendRef {
		r.trend.add(trips{sample{r.sent, now + first.estimate - r.sent}, sample{r.received, r.left - r.received}}, v.drift)
		r.path.trend, r.path.shift = r.trend, first.estimate
	}
	return true
}

// Measure returns the measurement of a run.
func (r *Request) Measure(v *View, run *Run) event.Measurement {
	// The runs of several streams overlap, so each is compared with earlier requests.
	rate := r.next.rate
	r.next = r.gauge
	r.next.rate = rate
	return r.next.Measure(v, &run.evidence, &r.path)
}

// Stalled is Gauge.Stalled, for the run that was measured last.
func (r *Request) Stalled() bool { return r.next.Stalled() }

// Ticket returns the ticket for an answer that leaves no earlier than the instant now.
func (r *Request) Ticket(v *View, now int64) []byte {
	t, own := r.ticket, v.source.monotonic(now)
	// A backlog's next events may be older than any answer that these have not reached. Waiting for the
	// first of those, and not for the newest, lets the floors advance however far behind it is.
	t.earlier = nil
	for i, a := range r.answers {
		if i == r.reached || i == r.reached+1 || r.lags && (i == r.needed || i == r.needed+1) {
			a.since = a.since.plus(r.holds)
			t.earlier = append(t.earlier, a)
		}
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
