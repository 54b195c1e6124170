package detect

// WorkBackwards gives each turn the scratch space that other turns have left, as another number of cores would.
func (d *Detector) WorkBackwards() { d.pool.Backwards = true }

// SpendSavings makes every unit of the next Step's work show in a checkpoint. Savings above the cap would hide some.
func (d *Detector) SpendSavings() {
	for _, r := range d.active {
		if r.account.Cap(); !d.fed {
			r.account.Charge(max(r.account.Credit(), 0))
		}
	}
}
