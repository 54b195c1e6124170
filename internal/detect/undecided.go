package detect

import "math"

// Undecided is like Horizon, but also counts the predicates whose next events have
// yet to arrive. Nothing before it will be read again, unless a predicate has not
// yet begun or waits for a process to restart.
func (d *Detector) Undecided() int64 {
	from := d.Horizon()
	for p := range d.live {
		if _, late := p.body.(*via); !late && p.begun && !p.parked && !p.awaitsRestart() {
			from = min(from, max(p.body.unjudged(), math.MinInt64/2)-p.rule.reach())
		}
	}
	return from
}
