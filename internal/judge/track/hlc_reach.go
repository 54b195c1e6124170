package track

import (
	"math"
	"slices"
)

// HLCReach puts proofs by bounds and by messages on one axis, that of the HLCs' physical parts.
// It sums up some starts. An end can be proven to follow only those that lie at or before its reach.
type HLCReach struct{ leads []hlcLead }

// hlcLead is the most by which a start's HLC exceeds the latest that it happened on a reference.
type hlcLead struct {
	ref uint64
	by  int64
}

// places reports whether bounds alone compare e's clock with that of each start.
func (r *HLCReach) places(e At) bool {
	c := e.Clock()
	if len(r.leads) == 0 {
		return c.OnlyMeasured()
	}
	_, shared := c.On(r.leads[0].ref, 0)
	return shared && c.OnlyMeasured()
}

// Add takes a start, and returns its place, which is the least of all if it has none.
func (r *HLCReach) Add(start At) int64 {
	p, c := start.Point(), start.Clock()
	if p.HLC.IsZero() || !r.places(start) {
		return math.MinInt64
	}
	for _, b := range c.Measurements() {
		by := p.HLC.L - (p.Time - b.Lo)
		if i := r.find(b.Ref); i >= 0 {
			r.leads[i].by = max(r.leads[i].by, by)
		} else {
			r.leads = append(r.leads, hlcLead{b.Ref, by})
		}
	}
	return p.HLC.L
}

// Of returns an end's reach, once all the starts are added.
func (r *HLCReach) Of(end At) int64 {
	p, c := end.Point(), end.Clock()
	if p.HLC.IsZero() || !r.places(end) {
		return math.MaxInt64
	}
	reach := p.HLC.L
	for _, b := range c.Measurements() {
		if i := r.find(b.Ref); i >= 0 {
			reach = max(reach, p.Time-b.Hi+r.leads[i].by)
		}
	}
	return reach
}

func (r *HLCReach) find(ref uint64) int {
	return slices.IndexFunc(r.leads, func(l hlcLead) bool { return l.ref == ref })
}
