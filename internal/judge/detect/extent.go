package detect

// Extent returns the times of a process's oldest and newest events, as verdicts give
// them. The process must have saved some.
func (d *Detector) Extent(process string) (first, last int64, err error) {
	t := d.store.Lookup(process)
	err = d.store.Guard(func() { first, last = t.At(t.Oldest()).Label(), t.At(t.After(0)-1).Label() })
	return first, last, err
}
