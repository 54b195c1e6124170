package detect

// Debt returns the most work that a rule has done beyond its credit, which it took from the other rules.
func (d *Detector) Debt() (work int) {
	for _, r := range d.active {
		work = max(work, -r.account.Credit())
	}
	return work
}
