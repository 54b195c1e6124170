package detect

// Retrials counts those that are due or running.
func (d *Detector) Retrials() (n int) {
	for _, x := range d.retrials {
		if len(x.returns) > 0 {
			n++
		}
	}
	return n
}
