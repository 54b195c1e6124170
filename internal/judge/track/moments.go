package track

import (
	"errors"
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Moments bounds when some events happened. It refers to none of them, so it measures the time
// that has passed since, long after they have expired.
type Moments struct {
	// times[:n] are on the references that all the events have.
	n     uint8
	times [event.MaxBounds]event.Bound
	// start stands for them in a proof by epsilon. latest is the latest label time that any one's bounds allow.
	start  skew.Start
	latest int64
	// reading and label are the least of theirs.
	reading, label int64
	// By is the label time by which all have Happened.
	By int64
	// unvetted says that the process of one is Unvetted.
	unvetted bool
}

// Duration is a length of true time, with what is needed to measure it.
type Duration struct {
	// Drift is by how much a running clock may mistake the Length.
	Length, Drift, Epsilon int64
	// Refute says that bounds may show it not to have passed.
	Refute bool
	// AmongLive says that a third process of the predicate is live. See skew.Start.
	AmongLive bool
}

// driftOn is the allowance on a reference.
func (d *Duration) driftOn(ref uint64) int64 {
	if ref == skew.TrueTime {
		return 0
	}
	return d.Drift
}

// Set makes it stand for one event.
func (m *Moments) Set(e At) {
	c, time := e.Clock(), e.Point().Time
	m.n, m.start, m.latest, m.reading, m.label = 0, StartAt(e), -event.MaxTime, time, e.Label()
	when, _ := e.Happened()
	m.By, m.unvetted = when.Hi, e.Track().Unvetted()
	for _, b := range c.Firm() {
		m.times[m.n], m.latest = event.Bound{Ref: b.Ref, Range: event.Range{Lo: time - b.Hi, Hi: time - b.Lo}}, time-c.Spread.Lo
		m.n++
	}
}

// Add widens it to hold another event.
func (m *Moments) Add(e At) {
	var o Moments
	o.Set(e)
	shared := uint8(0)
	for _, b := range m.times[:m.n] {
		if other, ok := o.on(b.Ref); ok {
			m.times[shared] = event.Bound{Ref: b.Ref, Range: event.Range{Lo: min(b.Lo, other.Lo), Hi: max(b.Hi, other.Hi)}}
			shared++
		}
	}
	m.n, m.start, m.latest, m.reading = shared, m.start.Join(o.start), max(m.latest, o.latest), min(m.reading, o.reading)
	m.label, m.By, m.unvetted = min(m.label, o.label), max(m.By, o.By), m.unvetted || o.unvetted
}

func (m *Moments) on(ref uint64) (event.Range, bool) {
	for _, b := range m.times[:m.n] {
		if b.Ref == ref {
			return b.Range, true
		}
	}
	return event.Range{}, false
}

// elapsed returns the time from the events until e that some clock shows at least, and that which some clock
// shows at most. If the first is the greater, one has a wrong rate, and neither may decide alone.
// A node whose clock has a wrong rate shuns the others, so a lone reference is checked by the processes' own readings.
func (m *Moments) elapsed(e At, d *Duration) (least, most int64) {
	c, time, shared := e.Clock(), e.Point().Time, 0
	least, most = math.MinInt64, math.MaxInt64
	if d.Length == 0 {
		// An order holds at any rate.
		return least, most
	}
	for _, b := range c.Firm() {
		if since, ok := m.on(b.Ref); ok {
			least, most, shared = max(least, time-b.Hi-since.Hi), min(most, time-b.Lo-since.Lo), shared+1
		}
	}
	if shared == 1 {
		least, most = max(least, time-m.reading-d.Epsilon), min(most, time-m.start.Reading()+d.Epsilon)
	}
	return least, most
}

// Passed reports whether e surely came at least d after all the events, and whether that rests on epsilon.
func (m *Moments) Passed(e At, d *Duration) (passed, declared bool) {
	c, time, shared := e.Clock(), e.Point().Time, false
	for _, b := range c.Firm() {
		since, ok := m.on(b.Ref)
		ok = ok && (b.Ref != skew.TrueTime || !m.unvetted && !e.Track().Unvetted())
		if ok && time-b.Hi-since.Hi >= d.Length+d.driftOn(b.Ref) {
			_, most := m.elapsed(e, d)
			return most >= d.Length, false
		}
		shared = shared || ok
	}
	time -= d.Length + d.Drift
	// Bounds on different references prove nothing, but epsilon must not overrule them.
	if shared || len(c.Firm()) > 0 && time-c.Spread.Hi <= m.latest {
		return false, false
	}
	return m.start.Among(d.AmongLive).Precedes(time, c, d.Epsilon), true
}

// MayHavePassed reports whether e can have come at least d after one of the events.
func (m *Moments) MayHavePassed(e At, d *Duration) bool {
	c, time, fine := e.Clock(), e.Point().Time, false
	for _, b := range c.Firm() {
		since, ok := m.on(b.Ref)
		allows := time-b.Lo-since.Lo >= d.Length-d.driftOn(b.Ref)
		if ok && !allows && d.Refute {
			least, _ := m.elapsed(e, d)
			return least >= d.Length
		}
		fine = fine || ok && allows && max(b.Width(), since.Width()) <= d.Epsilon
	}
	// Bounds that are coarse give way to the declaration.
	elapsed := max(max(time, e.Label()+c.Shift)-m.reading, e.Label()-m.label)
	return fine || elapsed+d.Epsilon >= d.Length-d.Drift
}

// Visit saves or restores it.
func (m *Moments) Visit(c *serial.Codec) {
	serial.Ints(c, &m.n)
	if int(m.n) > len(m.times) {
		c.Fail(errors.New("some moments have too many references"))
		return
	}
	for i := range m.times[:m.n] {
		serial.Ints(c, &m.times[i].Ref)
		serial.Ints(c, &m.times[i].Lo, &m.times[i].Hi)
	}
	m.start.Visit(c)
	serial.Ints(c, &m.latest, &m.reading, &m.label, &m.By)
	if c.Bools(&m.start.Live); c.Since(22) {
		c.Bools(&m.unvetted)
	}
}
