package detect

// Created counts the predicates that there have ever been.
func (d *Detector) Created() int { return int(d.nextID) }
