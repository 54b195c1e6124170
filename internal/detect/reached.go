package detect

// Reached returns a number that changes whenever a walk passes through the process.
// It differs between replicas, so no verdict may depend on it.
func (d *Detector) Reached(process string) (mark uint64) {
	if t := d.store.Lookup(process); t != nil {
		for i := range d.hands {
			mark += d.hands[i].walker.LastReached(t)
		}
	}
	return mark
}
