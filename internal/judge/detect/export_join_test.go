package detect

// Created counts the predicates that there have ever been.
func (d *Detector) Created() int { return int(d.nextID) }

// RaiseAll makes a predicate of every quiet pair, and keeps it so.
func (d *Detector) RaiseAll() {
	for j := range d.joins {
		for _, g := range j.guests {
			d.loosen(g)
			g.unsure = forever
		}
	}
}
