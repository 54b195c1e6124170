package detect

import "math"

// Undecided is like Horizon, but also counts the predicates whose next events have
// yet to arrive. Nothing before it will be read again, unless a predicate has not
// yet begun or waits for a process to restart. If none does, the answer is sure.
func (d *Detector) Undecided() (from int64, sure bool) {
	from, sure = d.Horizon(), true
	for p := range d.live {
		switch _, referred := p.body.(*via); {
		case referred || p.parked:
		case !p.begun || p.awaitsRestart():
			sure = false
		default:
			from = min(from, max(p.body.unjudged(), math.MinInt64/2)-p.rule.reach())
		}
	}
	for j := range d.joins {
		_, running := j.undecided()
		sure = sure && running
	}
	return from, sure
}
