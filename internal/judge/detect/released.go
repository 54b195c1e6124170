package detect

import "github.com/skewmon/skewmon/internal/base/serial"

// This file reads what a checkpoint of releasedVersion has in place of today's state.

func skipReleasedSchedulers(c *serial.Codec) {
	var unused int64
	serial.Ints(c, &unused, &unused, &unused, &unused, &unused)
	for range c.Len(0) {
		serial.Ints(c, &unused)
	}
}

// adoptReleased opens the rules' accounts, and lets every predicate find out what it waits for.
func (d *Detector) adoptReleased() {
	for slot, p := range d.predicates {
		if p == nil {
			d.free = append(d.free, slot)
			continue
		}
		p.queued = false
		d.openAccount(p.rule)
		d.schedule(p)
	}
}
