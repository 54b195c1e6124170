package detect

import "github.com/skewmon/skewmon/internal/model/event"

// Beyond returns where in its process's history a copy that ends with an event goes on.
func (d *Detector) Beyond(stream event.Stream, seq uint64) uint64 {
	if t := d.store.Lookup(stream.Process); t != nil {
		return t.Beyond(stream.Incarnation, seq)
	}
	return 0
}
