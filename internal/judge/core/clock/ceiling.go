package clock

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Ceiling has the most by which the HLCs of some events can be ahead of when they happened. An event whose HLC is past
// another's cannot be much earlier then, which spares a walk the comparison of their clocks.
type Ceiling struct {
	// label is the most by which one is ahead of its label. leads has the same for its latest time by each of the refs, which fall.
	label int64
	refs  [event.MaxBounds]uint64
	leads [event.MaxBounds]int64
}

// NoCeiling covers no event.
var NoCeiling = Ceiling{label: math.MinInt64, leads: [...]int64{math.MinInt64, math.MinInt64, math.MinInt64, math.MinInt64}}

// Add includes events of one clock, whose HLCs are at most so far ahead of their readings.
func (h *Ceiling) Add(c *Clock, drag int64) {
	h.label = max(h.label, drag+c.Shift)
	for _, b := range c.Bounds[:c.N] {
		i := slices.IndexFunc(h.refs[:], func(ref uint64) bool { return ref <= b.Ref })
		if i < 0 || b.Ref == 0 || h.refs[i] != b.Ref && h.refs[len(h.refs)-1] != 0 {
			h.Lift()
			return
		}
		if h.refs[i] != b.Ref {
			copy(h.refs[i+1:], h.refs[i:])
			copy(h.leads[i+1:], h.leads[i:])
			h.refs[i], h.leads[i] = b.Ref, math.MinInt64
		}
		h.leads[i] = max(h.leads[i], drag+b.Lo)
	}
}

// Lift puts it above any Headroom.
func (h *Ceiling) Lift() { h.label = math.MaxInt64 }

// Headroom is the highest ceiling under which no event with an HLC past one event's is dated before a label, or precedes that event by their bounds.
type Headroom struct {
	most  Ceiling
	clock *Clock
	drag  int64
}

// Set makes it that of an event.
func (r *Headroom) Set(reading int64, hlc event.HLC, c *Clock, label int64) {
	r.most.label, r.clock, r.drag = hlc.L-label, c, hlc.L-reading
	r.align()
}

func (r *Headroom) align() {
	for i, ref := range r.most.refs {
		if r.most.leads[i] = math.MaxInt64; ref == 0 {
			continue
		}
		if bounds, ok := r.clock.On(ref); ok {
			r.most.leads[i] = r.drag + bounds.Hi
		}
	}
}

// Holds reports whether a ceiling is low enough.
func (r *Headroom) Holds(h *Ceiling) bool {
	most := &r.most
	if (h.refs[0]^most.refs[0])|(h.refs[1]^most.refs[1])|(h.refs[2]^most.refs[2])|(h.refs[3]^most.refs[3]) != 0 {
		most.refs = h.refs
		r.align()
	}
	return h.label <= most.label && h.leads[0] <= most.leads[0] && h.leads[1] <= most.leads[1] && h.leads[2] <= most.leads[2] && h.leads[3] <= most.leads[3]
}
