package skew

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Envelope sums up any number of clocks, of one process or of many, over some time. If two
// envelopes do not clash, Agree calls no clock in one Skewed against any in the other. So a
// whole group's clocks can be checked without comparing each two. The zero value is empty.
type Envelope struct {
	// From and To are the labels of the first and last event that it covers.
	From, To int64
	filled   bool
	// slewing and unmeasured say that some clock is.
	slewing, unmeasured bool
	// believed is against label time, shift holds readings minus labels, and on is by reference.
	believed, shift extent
	on              []extentOn
	lead            Lead
	// blur is the greatest Blur. If limited, some clock Tolerates no more than tolerated.
	blur, tolerated int64
	limited         bool
	// apart sums up the clocks that IncludeApart was given, or is nil.
	apart *Envelope
}

// extent is the highest and the lowest that clocks count as being ahead. A wide bound counts
// only by its near ends, so high may be below low.
type extent struct{ high, low int64 }

type extentOn struct {
	ref uint64
	extent
}

func (x *extent) join(o extent) { x.high, x.low = max(x.high, o.high), min(x.low, o.low) }

func (x extent) apart(o extent, limit int64) bool {
	return x.high-o.low > limit || o.high-x.low > limit
}

// counted returns what Agree may take a range for. The middle of a difference rounds differently.
func counted(r event.Range, epsilon int64) extent {
	if bounds.Narrow(r, epsilon) {
		return extent{min(r.Mid()+1, r.Hi), max(r.Mid()-1, r.Lo)}
	}
	return extent{r.Lo, r.Hi}
}

// Include adds the clock of an event at a label. It reports false if the clock may be
// skewed against any other, wherever that stands.
func (v *Envelope) Include(c *Clock, label, epsilon int64) bool {
	believed, shift := counted(c.Spread, epsilon), extent{c.Shift, c.Shift}
	high, low := c.Extent(epsilon)
	believed.join(extent{high, low})
	own := Envelope{From: label, To: label, filled: true, slewing: c.Slewing, unmeasured: !c.Measured(), believed: believed, shift: shift, lead: c.Lead(), blur: c.Blur(epsilon)}
	own.tolerated, own.limited = c.Tolerates(epsilon)
	v.Join(&own)
	for _, b := range c.Measurements() {
		v.joinOn(extentOn{b.Ref, counted(b.Range, epsilon)})
	}
	if c.Carried && !c.measuredLater() {
		v.joinOn(extentOn{c.bounds[0].Ref, counted(c.own(), epsilon)})
	}
	return !own.outblurs(&own) && !c.Adrift(epsilon) && (c.then == nil || v.Include(c.then, label, epsilon))
}

// outblurs reports whether a clock of v is known too roughly to agree with one of o that has stepped.
func (v *Envelope) outblurs(o *Envelope) bool { return o.limited && v.blur > o.tolerated }

// Displaced reports whether the clock has made steps that nothing has undone.
func (c *Clock) Displaced() bool { return c.Astray || c.shows != 0 }

// SteppedApart reports whether a step has put the clock so far from label time that it can agree only with another such.
func (c *Clock) SteppedApart(epsilon int64) bool {
	return c.Displaced() && c.Measured() && bounds.Beyond(c.place(), 2*epsilon)
}

// IncludeApart is Include for a clock that is to be compared only with others that are given here.
func (v *Envelope) IncludeApart(c *Clock, label, epsilon int64) bool {
	if v.Cover(label); v.apart == nil {
		v.apart = new(Envelope)
	}
	ok := v.apart.Include(c, label, epsilon)
	// Its step took away the benefit of the doubt.
	v.apart.believed.join(extent{c.place().Hi, c.place().Lo})
	return ok
}

// Cover adds a label, and no clock.
func (v *Envelope) Cover(label int64) {
	nowhere := extent{-event.MaxTime / 2, event.MaxTime / 2}
	v.Join(&Envelope{From: label, To: label, filled: true, believed: nowhere, shift: nowhere, lead: Lead{allowed: math.MaxInt32}})
}

// Join adds another envelope's clocks and time.
func (v *Envelope) Join(o *Envelope) {
	switch {
	case !o.filled:
	case !v.filled:
		v.From, v.To, v.filled, v.believed, v.shift, v.lead = o.From, o.To, true, o.believed, o.shift, o.lead
	default:
		v.From, v.To, v.lead = min(v.From, o.From), max(v.To, o.To), v.lead.join(o.lead)
		v.believed.join(o.believed)
		v.shift.join(o.shift)
	}
	v.slewing, v.unmeasured = v.slewing || o.slewing, v.unmeasured || o.unmeasured
	for _, x := range o.on {
		v.joinOn(x)
	}
	if v.blur = max(v.blur, o.blur); o.limited && (!v.limited || o.tolerated < v.tolerated) {
		v.limited, v.tolerated = true, o.tolerated
	}
	if o.apart != nil {
		if v.apart == nil {
			v.apart = new(Envelope)
		}
		v.apart.Join(o.apart)
	}
}

func (v *Envelope) joinOn(x extentOn) {
	if i := slices.IndexFunc(v.on, func(own extentOn) bool { return own.ref == x.ref }); i >= 0 {
		v.on[i].join(x.extent)
	} else {
		v.on = append(v.on, x)
	}
}

// Envelopes returns an empty list with room for n, which lie together with their usual references.
func Envelopes(n int) []Envelope {
	const usual = 3
	list, on := make([]Envelope, n), make([]extentOn, n*usual)
	for i := range list {
		list[i].on = on[i*usual : i*usual : (i+1)*usual]
	}
	return list[:0]
}

// Prefetch fetches what the envelope points to.
func (v *Envelope) Prefetch() { prefetch.Slice(v.on[:cap(v.on)]) }

// Empty keeps the envelope's memory for other clocks.
func (v *Envelope) Empty() { *v = Envelope{on: v.on[:0]} }

// Clashes reports whether the envelopes share some time, and their clocks may be skewed. It also
// does if near readings may have labels that are not near, as when the cluster's wall time steps.
func (v *Envelope) Clashes(o *Envelope, epsilon int64) bool {
	if !v.filled || !o.filled || v.To < o.From || o.To < v.From {
		return false
	}
	return v.differs(o, epsilon) || v.nears(o, epsilon) || o.nears(v, epsilon) || v.apart != nil && o.apart != nil && v.apart.differs(o.apart, epsilon)
}

// nears reports whether a clock of v is far enough out to agree with one that o has set apart. Only their pair can tell.
func (v *Envelope) nears(o *Envelope, epsilon int64) bool {
	return o.apart != nil && v.believed.apart(extent{}, epsilon)
}

func (v *Envelope) differs(o *Envelope, epsilon int64) bool {
	if v.slewing && o.unmeasured || o.slewing && v.unmeasured || v.outblurs(o) || o.outblurs(v) {
		return true
	}
	for _, x := range v.on {
		for _, y := range o.on {
			if x.ref == y.ref && x.apart(y.extent, epsilon) {
				return true
			}
		}
	}
	return v.believed.apart(o.believed, epsilon) || v.shift.apart(o.shift, 2*epsilon) || v.lead.Outruns(o.lead, epsilon) || o.lead.Outruns(v.lead, epsilon)
}

// Visit saves or restores the envelope, which is likely to lie near a label and to resemble another.
func (v *Envelope) Visit(c *serial.Codec, near int64, like *Envelope) {
	c.Bools(&v.filled, &v.slewing, &v.unmeasured)
	serial.Near(c, &v.From, near)
	serial.Near(c, &v.To, v.From)
	serial.Ints(c, &v.believed.high, &v.believed.low, &v.shift.high, &v.shift.low)
	v.lead.visit(c)
	others := like.on
	serial.Slice(c, &v.on, func(x *extentOn) {
		var other extentOn
		if len(others) > 0 {
			other, others = others[0], others[1:]
		}
		ref := int64(x.ref)
		serial.Near(c, &ref, int64(other.ref))
		serial.Near(c, &x.high, other.high)
		serial.Near(c, &x.low, x.high)
		x.ref = uint64(ref)
	})
	if !c.Since(22) {
		v.blur = event.MaxTime
		return
	}
	c.Bools(&v.limited)
	serial.Ints(c, &v.blur, &v.tolerated)
	serial.Optional(c, &v.apart, func(apart *Envelope) { apart.Visit(c, near, v) })
}

// Basis returns a reference, and whether Agree says Confirmed of any two clocks that have the
// same one and are not skewed.
func (c *Clock) Basis(epsilon int64) (ref uint64, ok bool) {
	first := c.bounds[0]
	return first.Ref, c.Sure() && !c.Astray && (c.measured == 0 || bounds.Narrow(first.Range, epsilon/2))
}
