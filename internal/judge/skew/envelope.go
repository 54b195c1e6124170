package skew

import (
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
	v.Join(&Envelope{From: label, To: label, filled: true, slewing: c.Slewing, unmeasured: !c.Measured(), believed: believed, shift: shift, lead: c.Lead()})
	for _, b := range c.Measurements() {
		v.joinOn(extentOn{b.Ref, counted(b.Range, epsilon)})
	}
	_, limited := c.Tolerates(epsilon)
	return !limited && !c.Adrift(epsilon) && (c.then == nil || v.Include(c.then, label, epsilon))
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
	if v.slewing && o.unmeasured || o.slewing && v.unmeasured {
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
}

// Basis returns a reference, and whether Agree says Confirmed of any two clocks that have the
// same one and are not skewed.
func (c *Clock) Basis(epsilon int64) (ref uint64, ok bool) {
	first := c.bounds[0]
	return first.Ref, c.Sure() && !c.Astray && (c.measured == 0 || bounds.Narrow(first.Range, epsilon/2))
}
