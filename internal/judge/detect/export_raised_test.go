package detect

// Running counts the predicates that have state of their own.
func (d *Detector) Running() (n int) {
	for range d.live {
		n++
	}
	return n
}
