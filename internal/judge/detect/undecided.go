package detect

import (
	"math"
	"time"
)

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

// SavedFor returns how long ago the first event from a label or later was saved, of the processes that live here.
// It takes their clocks to run at the true rate, so it errs on the long side for a backlog.
func (d *Detector) SavedFor(label int64) (age time.Duration) {
	label = max(label, 0)
	// If History fails, Step reports it.
	_ = d.store.Guard(func() {
		for _, t := range d.store.Saving() {
			w := d.watchersOf(t)
			// The events of one that has left are no longer in memory.
			newest := w.until
			if !w.left() {
				newest = newestLabel(t)
			}
			if since := time.Duration(newest-label) + t.Silence(); newest >= label && since > age && !d.copied(t) {
				age = since
			}
		}
	})
	return age
}
