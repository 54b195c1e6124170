package detect

// Retrials counts those that are due or running.
func (d *Detector) Retrials() int { return len(d.retrials) }
