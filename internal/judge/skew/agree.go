package skew

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Agreement says how two clocks stand against epsilon.
type Agreement uint8

const (
	// Confirmed says that bounds show them to be within epsilon.
	Confirmed Agreement = iota
	// Declared says that nothing shows otherwise.
	Declared
	// Skewed says that they must be taken to differ by more.
	Skewed
)

// Agree judges two clocks against epsilon.
func Agree(a, b *Clock, epsilon int64) Agreement {
	if a.measured > 0 && b.measured > 0 && a.n == a.measured && b.n == b.measured &&
		a.bounds[0].Ref == b.bounds[0].Ref && a.then == nil && b.then == nil {
		// The usual case: no reference can show skew if this one rules it out.
		if bounds.Confirms(bounds.Difference(a.bounds[0].Range, b.bounds[0].Range), epsilon) {
			return Confirmed
		}
	}
	if a.then != nil && Agree(a.then, b, epsilon) == Skewed || b.then != nil && Agree(a, b.then, epsilon) == Skewed {
		return Skewed
	}
	if offsetsAllowSkew(a, b, epsilon) {
		return Skewed
	}
	if a.lead.shown|b.lead.shown != 0 && (a.Lead().Outruns(b.Lead(), epsilon) || b.Lead().Outruns(a.Lead(), epsilon)) {
		return Skewed
	}
	if r, ok := unlessPaused(a, b); ok && bounds.ShowsSkew(r, epsilon) {
		return Skewed
	}
	r, shared := Between(a, b, epsilon)
	tells := bounds.Narrow(r, epsilon) && !a.Carried && !b.Carried
	// After a step, a range that still allows skew does not count by its middle.
	settles := !a.Astray && !b.Astray || bounds.Confirms(r, epsilon)
	if tells && (shared || a.n == a.measured || b.n == b.measured) {
		r.Lo, r.Hi = r.Mid(), r.Mid()
	}
	switch {
	case bounds.Beyond(r, epsilon):
		return Skewed
	case tells && shared && settles:
		return Confirmed
	case inDoubt(a, b, epsilon) || a.leaves(b, epsilon) || b.leaves(a, epsilon):
		return Skewed
	}
	if d, counts := claimed(a, b); counts && max(d.Hi, -d.Lo) <= epsilon && !a.Carried && !b.Carried && !a.Belied && !b.Belied {
		return Confirmed
	}
	return Declared
}

// Between returns a range for clock a minus clock b, from the references on which both were
// measured. It is the narrowest, unless another shows skew. Without one it goes through label time.
func Between(a, b *Clock, epsilon int64) (r event.Range, shared bool) {
	for i := range a.bounds[:a.measured] {
		j := b.find(a.bounds[i].Ref, i)
		if j < 0 {
			continue
		}
		d := bounds.Difference(a.bounds[i].Range, b.bounds[j].Range)
		if bounds.Beyond(d, epsilon) {
			return d, true
		}
		if !shared || uint64(d.Width()) < uint64(r.Width()) {
			r, shared = d, true
		}
	}
	if !shared {
		r = bounds.Difference(a.againstLabels(epsilon), b.againstLabels(epsilon))
	}
	return r, shared
}

// unlessPaused returns a range for clock a minus clock b by their frames' own, if a lone node has widened either.
// It proves no order, but shows skew as any measurement does.
func unlessPaused(a, b *Clock) (r event.Range, ok bool) {
	if !a.Carried && !b.Carried || a.measuredLater() || b.measuredLater() || a.measured == 0 || b.measured == 0 || a.bounds[0].Ref != b.bounds[0].Ref {
		return r, false
	}
	return bounds.Difference(a.own(), b.own()), true
}

// againstLabels is Spread. A clock with no bounds is taken to keep label time, unless it is known not to.
func (c *Clock) againstLabels(epsilon int64) event.Range {
	if c.n == 0 && c.recalls && bounds.Out(c.known, epsilon) {
		return c.known
	}
	return c.Spread
}

// offsetsAllowSkew reports whether reported offsets leave two clocks skewed, whatever is measured.
func offsetsAllowSkew(a, b *Clock, epsilon int64) bool {
	ra, aReports := a.Reported()
	rb, bReports := b.Reported()
	if aReports && (bReports || b.n == 0) || bReports && a.n == 0 {
		if d := bounds.Difference(ra, rb); d.Hi > epsilon || d.Lo < -epsilon {
			return true
		}
	}
	return a.Hedged(epsilon) || b.Hedged(epsilon)
}

// inDoubt reports whether two clocks must be taken as skewed until a measurement shows otherwise.
func inDoubt(a, b *Clock, epsilon int64) bool {
	if a.needsBetter(b, epsilon) || b.needsBetter(a, epsilon) || a.Slewing && !b.Measured() || b.Slewing && !a.Measured() {
		return true
	}
	slewed := labelsApart(a, b)
	if d := bounds.Moved(bounds.Difference(a.place(), b.place()), -slewed); (a.Astray || b.Astray) && (d.Hi > epsilon || d.Lo < -epsilon) {
		return true
	}
	if !a.recalls && !b.recalls && !a.Carried && !b.Carried {
		return false
	}
	aHigh, aLow := a.believed(epsilon)
	bHigh, bLow := b.believed(epsilon)
	// A slew only excuses, so that what summaries of these places rule out stays ruled out.
	return aHigh-bLow-max(slewed, 0) > epsilon || bHigh-aLow+min(slewed, 0) > epsilon
}

// leaves reports whether c's offset allows it to be over epsilon from a clock that reports none.
func (c *Clock) leaves(o *Clock, epsilon int64) bool {
	r, _ := c.Reported()
	return c.Adrift(epsilon) && o.n == o.measured && (o.Unplaced(epsilon) || max(r.Hi-o.Spread.Mid(), o.Spread.Mid()-r.Lo) > epsilon)
}

// AgreeAll returns the worst that Agree says of any two clocks, one from each list.
func AgreeAll(a, b []Clock, epsilon int64) Agreement {
	agreement := Confirmed
	for i := range a {
		for j := range b {
			agreement = max(agreement, Agree(&a[i], &b[j], epsilon))
		}
	}
	return agreement
}
