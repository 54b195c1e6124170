package clockworld

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Time is scored at one moment in each sample.
const sample = 10 * ms

// evidence says for each sample whether the pair's clocks were over epsilon apart, and the frames of that moment proved
// it. It was shown if, since they came apart, frames had, or an early chain of messages, or steps of twice epsilon.
func (s *Story) evidence() (proved, shown []bool) {
	n := int(s.length / sample)
	proved, shown = make([]bool, n), make([]bool, n)
	a, b := s.p[0].bounds(n), s.p[1].bounds(n)
	early, steps := s.signs()
	sum, known := int64(0), false
	for k := range n {
		if abs(s.skew(int64(k)*sample)) <= Epsilon {
			sum, known = 0, false
			continue
		}
		sum += steps[k]
		proved[k] = s.nodePauses == nil && !s.history && (a[k].Lo-Epsilon > b[k].Hi || b[k].Lo-Epsilon > a[k].Hi)
		known = known || proved[k] || early[k] || abs(sum) > 2*Epsilon
		shown[k] = known
	}
	return proved, shown
}

// bounds returns for each sample what the traffic of the next event says of its clock less the node's.
func (p *process) bounds(samples int) []event.Range {
	// A steady clock gains at most so much on the node's.
	gain := func(d int64) int64 { return int64(float64(abs(d))*0.0011) + 1 }
	bounds := make([]event.Range, 0, samples)
	var newest reply
	for _, f := range p.frames {
		if len(f.replies) > 0 {
			newest = f.replies[len(f.replies)-1]
		}
		for _, e := range f.events {
			r := event.Range{Lo: e.Time - f.arrived, Hi: event.MaxTime}
			if p.measured {
				r.Lo += f.sent - e.steady - gain(f.sent-e.steady)
				r.Hi = e.Time - e.steady + newest.heard - newest.left + gain(e.steady-newest.heard)
			}
			for len(bounds) < samples && int64(len(bounds))*sample <= e.at {
				bounds = append(bounds, r)
			}
		}
	}
	return bounds[:samples]
}

// signs returns the samples just after a chain from one of the pair reached the other over epsilon early,
// and by sample the reported steps of a less those of b.
func (s *Story) signs() (early map[int]bool, steps map[int]int64) {
	early, steps = map[int]bool{}, map[int]int64{}
	all := slices.Concat(s.p[0].events, s.p[1].events, s.p[2].events)
	slices.SortStableFunc(all, func(a, b *happening) int { return cmp.Compare(a.at, b.at) })
	// heard has, for each process, the newest reading of each that has reached it.
	var heard [len(names)][len(names)]int64
	sentWith := map[*happening][len(names)]int64{}
	for _, e := range all {
		k, own := int(e.at/sample+1), &heard[e.process]
		for other, reading := range sentWith[e.from] {
			if reading > own[other] {
				own[other] = reading
				early[k] = early[k] || other+e.process == 1 && reading > e.Time+Epsilon
			}
		}
		own[e.process] = e.Time
		if !e.flushes {
			sentWith[e] = *own
		}
		if e.process < 2 && e.Step != 0 {
			steps[k] += e.Step * int64(1-2*e.process)
		}
	}
	return early, steps
}
