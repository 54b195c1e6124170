package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Slews returns, in order, labels that include all those in which a measured process was dated by a time that ran slow.
func (d *Detector) Slews() []event.Range { return slices.Clone(d.store.Slews()) }
