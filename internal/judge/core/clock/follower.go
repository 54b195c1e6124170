package clock

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// memory is how long a quick arrival or an early message counts as recent.
	memory = int64(10 * time.Second)
	// No working clock drifts by more than one part in driftParts.
	driftParts = 1000
	// Labels keep this far from the ends of time, so that a reach can be added to any.
	leastLabel, mostLabel = -event.MaxTime / 4, event.MaxTime - event.MaxTime/8
)

// Follower gives one incarnation's events their clocks. The zero value is ready for its first.
//
// It takes in one event at a time, so a clock does not depend on how events were cut into frames.
// Labels are not stored, so it must date an earlier release's events as that release did: see Lapses.
type Follower event.ClockState

// Events are consecutive ones of a frame.
type Events struct {
	Process Name
	Records []event.Record
	// Table has their stamps, from Row on.
	Table *event.Table
	Row   int
	// Note is the first one's, or zero.
	Note     event.Note
	Measured *event.Measurement
	// Watermark is the greatest label before them, and Reached the greatest that is an event's and not a seal's.
	Watermark, Reached int64
	// Earlier is the last clock of the incarnation before, if they begin one.
	Earlier *Clock
}

// Next sets c to the clock of the first event, and returns how many events it has taken in, which all have that clock.
// None but the first of them has a note.
func (f *Follower) Next(e *Events, epsilon int64, c *Clock) int {
	first, m := &e.Records[0], e.Measured
	*c = Clock{Name: e.Process}
	if e.Earlier != nil && m.N == 0 && first.Time < e.Reached-epsilon {
		// It reads earlier than the run before was dated, so it is still behind, and most likely as far.
		f.Place = min(e.Earlier.Place, 0)
	}
	claimed, wasAhead := f.offset(), f.Place > f.OffsetHi
	if e.Note.HasOffset {
		f.noteOwnLead(e)
	}
	jump := f.takeStep(e, epsilon)
	f.takeOffset(&e.Note)
	moved := beyond(minus(f.offset(), claimed), 0)
	if f.Lapses && moved || !f.Lapses && wasAhead && f.Place <= f.OffsetHi {
		// A step or an offset has made up for what contradicted it.
		f.BeliedUntil = 0
	}
	if f.BeliedUntil == 0 && moved {
		// The clock has moved, so earlier arrivals no longer say where it is.
		f.Period = 0
	}
	if m.N > 0 {
		f.measure(m, jump, epsilon, c)
	} else {
		f.infer(m, first.Time, jump, epsilon, f.offset() != claimed, c)
	}
	c.Shift = min(max(c.Shift, first.Time-mostLabel), first.Time-leastLabel)
	c.Place, c.Offset, f.Shift = f.Place, f.offset(), c.Shift
	label := first.Time - c.Shift
	f.hear(e, max(label, e.Watermark), epsilon)
	c.Drag = f.Drag
	if f.Claims {
		if f.Early[0].Name != 0 {
			f.inheritLeads()
		}
		c.Leads = f.Leads
		c.set(Claims, true)
		c.set(Led, f.Leads != "")
	} else if f.Early[0].Name != 0 {
		f.nameEarly(max(label, e.Watermark), c)
	}
	c.set(History, m.History || m.N > 0 && m.Arrived == 0)
	c.set(Dragged, max(label, e.Watermark) < f.DraggedUntil && f.DraggedUntil != 0)
	c.set(Unanswered, f.Draggers != 0)
	c.set(Adrift, label < e.earliest(c, epsilon))
	if f.BeliedUntil != 0 {
		// A contradiction that Lapses does so only for dates.
		c.Traits &^= Credible
	}
	return f.extend(e, epsilon, c)
}

// earliest is the least date from which a label is raised before the clock is Adrift. Without bounds,
// a reading that lies behind an earlier incarnation's is itself the evidence of skew.
func (e *Events) earliest(c *Clock, epsilon int64) int64 {
	if c.Traits&(Measured|Credible) == 0 {
		return max(e.Watermark-mostLift(epsilon), e.Reached-epsilon)
	}
	return e.Watermark - mostLift(epsilon)
}

func (f *Follower) offset() event.Range { return event.Range{Lo: f.OffsetLo, Hi: f.OffsetHi} }

// allows reports whether an error of the clock is within some distance of its offset.
func (f *Follower) allows(err, distance int64) bool {
	return abs(err-clamp(err, f.offset())) <= distance
}

// takeStep moves all that is known of the clock by a reported step, or by the fall of a reading. Readings that are
// out of order by less than epsilon are no step. It returns how far the reading is past all earlier ones.
func (f *Follower) takeStep(e *Events, epsilon int64) (jump int64) {
	reading, step := e.Records[0].Time, limit(e.Note.Step)
	if f.High != 0 {
		jump = limit(reading - limit(f.High+step))
	}
	if jump < -epsilon {
		// The time that passed hides some of that step, so earlier arrivals no longer say where the clock is.
		step, jump, f.Period = limit(step+jump), 0, 0
		if m := e.Measured; m.Arrived != 0 && !m.History {
			// If that time can be all that it is still ahead by, new arrivals must show the rest.
			switch ahead, passed := limit(f.Place+step), limit(m.Arrived-e.Watermark); {
			case ahead <= 0 || ahead > passed:
			case !f.Claims:
				step = -f.Place
			case !f.Lapses:
				f.BeliedUntil = 0
			}
		}
	}
	f.High = limit(reading - min(jump, 0))
	if step != 0 {
		f.Placed, f.Supposed = f.Placed || abs(step) > epsilon, f.Supposed && abs(step) <= epsilon
		f.Place, f.Shift = limit(f.Place+step), limit(f.Shift+step)
		f.Lead, f.EarlierLead = limit(f.Lead+step), limit(f.EarlierLead+step)
		if f.Claims {
			f.Unexplained = limit(f.Unexplained + step)
		}
	}
	return jump
}

// takeOffset notes a new offset, and excuses the steps that the offsets account for.
func (f *Follower) takeOffset(n *event.Note) {
	old := f.offset()
	if n.HasOffset {
		if !f.Claims {
			// Nothing says where the clock stood when those came.
			clear(f.Early[:])
		}
		f.Claims, f.OffsetLo, f.OffsetHi = true, n.Offset.Lo, n.Offset.Hi
	}
	moved := minus(f.offset(), old)
	// A fall of the readings shows only part of a step, and a slew may go with one.
	by, steps := moved.Mid(), f.Unexplained
	if steps == 0 {
		return
	}
	follows := n.HasOffset && (by < 0) == (steps < 0) && abs(by) > abs(steps)/2
	switch {
	case !follows && abs(steps) > f.offset().Width() && clamp(steps, moved) != steps:
	case !follows && abs(f.excuse(steps-by)) > cover(f.offset(), old).Width():
		f.Unexplained, f.Excused = f.Excused, 0
	default:
		f.Base, f.Unexplained = limit(f.Base+steps), 0
	}
}

// excuse adds a step that the offset did not follow to the earlier ones, and returns what drift cannot account for.
func (f *Follower) excuse(step int64) int64 {
	drifted := max(f.High-f.ExcusedAt, 0) / driftParts
	f.Excused -= clamp(f.Excused, event.Range{Lo: -drifted, Hi: drifted})
	f.Excused, f.ExcusedAt = limit(f.Excused+limit(step)), f.High
	return f.Excused
}

// credible notes whether the newest evidence contradicts the offset, and reports whether none has that still stands.
// Time mends nothing: a backlog or a slow path hides a clock's error, and does not end it.
func (f *Follower) credible(contradicted bool, arrived int64) bool {
	if f.Claims && contradicted {
		f.BeliedUntil = limit(arrived + memory)
	}
	return f.Claims && f.Unexplained == 0 && (f.BeliedUntil == 0 || f.Lapses && arrived >= f.BeliedUntil)
}

// measure describes a clock by a measurement. One that is carried back dates events and shows skew, but gives no Bounds.
func (f *Follower) measure(m *event.Measurement, jump, epsilon int64, c *Clock) {
	wall := point(limit(m.Wall))
	c.N, c.Span = int32(copy(c.Bounds[:], m.Proper())), minus(m.Bounds[0].Range, wall)
	narrow := c.Span.Width() <= epsilon
	if followsSlew(m, epsilon) {
		gained := max(jump, 0) / event.SlewParts
		f.Shift, f.Place = limit(f.Shift+gained), limit(f.Place+gained)
	}
	switch {
	case m.Estimated:
		c.Estimate = clamp(limit(m.Estimate)-wall.Lo, c.Span)
	case narrow:
		c.Estimate = c.Span.Mid()
	case limit(c.Span.Lo-f.Shift) > c.Span.Width():
		// It is nowhere near where it was. The earliest date is the safe one, since a label is never taken back.
		c.Estimate = c.Span.Hi
	default:
		// The middle of a wide range says more of the network than of the clock.
		c.Estimate = clamp(f.Shift, c.Span)
	}
	c.Late = 2 * min(abs(c.Estimate-c.Span.Mid()), event.MaxTime/2)
	contradicted := disjoint(f.offset(), c.Span)
	if narrow && !contradicted {
		f.Unexplained, f.BeliedUntil = 0, 0
	}
	if !f.Lapses && (f.allows(clamp(f.Place, c.Span), 0) || m.Estimated && f.allows(c.Estimate, epsilon/2)) {
		f.BeliedUntil = 0
	}
	f.Supposed = (f.Supposed || !f.Placed) && !narrow
	f.Placed = f.Placed || m.Estimated || narrow
	c.set(Supposed, f.Supposed && f.Placed)
	c.set(Measured, true)
	c.set(Guessed, !f.Placed)
	c.set(Carried, m.Carried())
	c.set(Estimated, m.Estimated || narrow && !m.Carried())
	c.set(Slewing, m.Slewing)
	c.set(Credible, f.credible(contradicted, m.Arrived))
	c.Shift, f.Period = c.Estimate, 0
	switch {
	case narrow:
		c.Shift, f.Place = c.Span.Mid(), c.Estimate
	case c.Is(Credible):
		f.Place = clamp(clamp(f.Place, f.offset()), c.Span)
	default:
		f.Place = clamp(f.Place, c.Span)
	}
	if m.Carried() && m.Estimated && c.N > 0 {
		// Only a lone node carries an estimate. Its one bound is on the same clock, and holds even if that has paused.
		c.Span, c.Traits = cover(c.Span, minus(c.Bounds[0].Range, wall)), c.Traits&^Carried
	}
}

// followsSlew reports whether a frame's events are dated one by one. A backlog has one range for all the time
// that the cluster's has lost meanwhile.
func followsSlew(m *event.Measurement, epsilon int64) bool {
	return m.Slewing && m.N > 0 && !m.Estimated && m.Bounds[0].Width() > epsilon
}

// infer describes a clock that nothing measures. Arrivals show how far it is ahead, and only its steps or offsets that it is behind.
func (f *Follower) infer(m *event.Measurement, reading, jump, epsilon int64, claimsAnew bool, c *Clock) {
	offset, lead := f.offset(), int64(-event.MaxTime)
	if m.Arrived != 0 {
		lead = limit(reading - m.Arrived)
	}
	if f.Claims {
		f.settle(jump, lead, epsilon)
	}
	own := lead
	lead = f.quickest(own, m.Arrived)
	// A slight contradiction may have been the nodes' error. A new offset outweighs it, once prompt arrivals have agreed for a period.
	confirmed := claimsAnew && f.allows(f.Place, epsilon) && lead <= offset.Hi && f.allows(own, epsilon) && f.allows(f.EarlierLead, epsilon)
	if !f.Lapses && (confirmed || f.allows(max(f.Place, lead), 0)) {
		f.BeliedUntil = 0
	}
	c.set(Credible, f.credible(own > offset.Hi, m.Arrived))
	if f.Claims && (f.BeliedUntil == 0 || f.Lapses) {
		if c.Is(Credible) && !f.vague(epsilon) {
			lead = -event.MaxTime
		} else if c.Is(Credible) {
			lead = min(lead, offset.Hi)
		}
		f.Place = limit(f.Base + f.Unexplained)
	}
	f.Place = max(f.Place, lead)
	c.Estimate = f.Place
	if m.Arrived != 0 && !m.History {
		// A step forward that arrivals do not show may have set a slow clock right.
		c.Estimate = max(lead, min(f.Place, f.Base))
	}
	c.Shift, c.Span = c.Estimate, point(c.Estimate)
	if c.Is(Credible) {
		c.Span = offset
		c.set(Estimated, offset.Width() <= epsilon)
	}
}

// vague reports whether the offset is so wide that it allows skew against any clock.
func (f *Follower) vague(epsilon int64) bool { return f.offset().Width() > 2*epsilon }

// settle chooses the point of the offset by which events are dated, and takes back the steps behind it that an arrival refutes.
func (f *Follower) settle(jump, lead, epsilon int64) {
	offset := f.offset()
	f.Base = clamp(f.Base, offset)
	switch {
	case !f.vague(epsilon):
		f.Base = offset.Mid()
	case lead == -event.MaxTime && jump > (offset.Hi-f.Base)/2:
		// It may have leapt, and a label can never be taken back.
		f.Base = clamp(f.Base+jump, offset)
	}
	if f.Unexplained < 0 {
		f.Unexplained = min(max(f.Unexplained, limit(lead-f.Base)), 0)
		if -f.Unexplained <= offset.Width() {
			f.Unexplained = 0
		}
	}
}

// quickest notes a reading less its arrival, and returns the greatest that is recent.
func (f *Follower) quickest(lead, arrived int64) int64 {
	switch period := arrived/(memory/2) + 1; {
	case f.Period == 0:
		f.Period, f.Lead, f.EarlierLead = period, -event.MaxTime, -event.MaxTime
	case f.Period != period:
		f.Period, f.Lead, f.EarlierLead = period, -event.MaxTime, f.Lead
	}
	f.Lead = max(f.Lead, lead)
	if arrived == 0 {
		f.Period = 0
	}
	return max(f.Lead, f.EarlierLead)
}

// hear weighs the first event's messages. One was early if its stamp says so, or if it raised the HLC past the reading.
func (f *Follower) hear(e *Events, label, epsilon int64) {
	rec := &e.Records[0]
	first, rose := f.HLC == 0, int64(0)
	if rec.HLC.L > f.HLC {
		f.HLC, rose = rec.HLC.L, rec.HLC.L-rec.Time
	}
	if rec.HLC.L-rec.Time <= event.HLCGrain && f.Draggers == 0 {
		return
	}
	var drag int64
	var early, timely uint64
	if first {
		// Messages from before the stream's start may have raised it.
		drag = rose
	}
	for link := range e.Table.LinksOf(e.Row) {
		by := rose
		if link.Full != 0 {
			sent := &e.Table.Fulls[link.Full-1]
			by = max(min(rose, sent.HLC.L-rec.Time), sent.Time-rec.Time)
			switch by := limit(sent.Time - rec.Time); {
			case f.Claims && min(by, by+f.OffsetLo) > event.HLCGrain:
				f.Leads = f.Leads.With(NameOf(e.Table.Peers[link.Peer].Process), by+f.OffsetLo)
			case !f.Claims && by > max(epsilon, event.HLCGrain):
				f.noteEarly(NameOf(e.Table.Peers[link.Peer].Process), label)
			}
		}
		drag = max(drag, by)
		if !f.Claims {
			continue
		}
		if bit := bitOf(e.Table.Peers[link.Peer].Process); by > max(epsilon, event.HLCGrain) {
			early |= bit
		} else {
			timely |= bit
		}
	}
	f.Draggers = f.Draggers&^timely | early
	if drag > event.HLCGrain {
		f.Drag = max(f.Drag, limit(drag))
		if drag > epsilon {
			f.DraggedUntil = label + memory
		}
	}
}

// extend takes in the events after the first for as long as Next would give each the same clock, and counts them with the first.
func (f *Follower) extend(e *Events, epsilon int64, c *Clock) int {
	same, arrived := f.sameClock(e, epsilon, c), e.Measured.Arrived
	// An HLC that is less far ahead changes nothing.
	heeded := max(min(f.Drag, epsilon), event.HLCGrain)
	high, hlc, top := f.High, f.HLC, e.Records[0].Time
	n := 1
	for ; n < len(e.Records); n++ {
		rec := &e.Records[n]
		if rec.Facts&event.HasNote != 0 || rec.Time < max(same.Lo, high-epsilon) || rec.Time > same.Hi {
			break
		}
		if rec.HLC.L-rec.Time > heeded && (rec.HLC.L > hlc || rec.Facts&event.HasFull != 0) {
			break
		}
		if f.Claims && rec.Facts&event.HasFull != 0 && rec.HLC.L-rec.Time > event.HLCGrain {
			break
		}
		high, hlc, top = max(high, rec.Time), max(hlc, rec.HLC.L), max(top, rec.Time)
	}
	f.High, f.HLC = high, hlc
	if !c.Is(Measured) && arrived != 0 {
		f.Lead = max(f.Lead, limit(top-arrived))
	}
	return n
}

// sameClock returns the readings that alone would not change a clock. It may be empty.
func (f *Follower) sameClock(e *Events, epsilon int64, c *Clock) event.Range {
	unsettled := !c.Is(Measured) && f.Claims && (f.vague(epsilon) || f.Unexplained < 0)
	label := e.Records[0].Time - c.Shift
	if f.Draggers != 0 || c.Is(Adrift) || label == leastLabel || label == mostLabel || unsettled || followsSlew(e.Measured, epsilon) {
		return event.Range{Lo: math.MaxInt64}
	}
	same := event.Range{Lo: max(e.earliest(c, epsilon), leastLabel), Hi: mostLabel}
	if c.Is(Dragged) {
		same.Hi = min(same.Hi, f.DraggedUntil-1)
	}
	for i := 0; i < len(f.Early) && f.Early[i].Name != 0; i++ {
		same.Hi = min(same.Hi, f.Early[i].Until-1)
	}
	same = event.Range{Lo: limit(same.Lo + c.Shift), Hi: limit(same.Hi + c.Shift)}
	if arrived := e.Measured.Arrived; arrived != 0 && !c.Is(Measured) {
		lead := c.Estimate
		if c.Is(Credible) || f.Claims && f.OffsetHi < lead {
			lead = f.OffsetHi
		}
		same.Hi = min(same.Hi, limit(arrived)+lead)
	}
	return same
}
