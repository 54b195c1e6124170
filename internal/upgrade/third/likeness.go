package third

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
)

// Likenesses describes the events that the stamps name, with nil for one that is not kept.
func (m *Machine) Likenesses(events []event.Stamp) []*detect.Likeness {
	seen := make([]*detect.Likeness, len(events))
	if len(events) > 0 {
		m.inspect(func(d *detect.Detector) {
			for i, s := range events {
				if l, kept := d.LikenessOf(s.Stream, s.Seq); kept {
					seen[i] = &l
				}
			}
		})
	}
	return seen
}

// FirstLater describes the event from which a stream's events up to a stamp's are later than a time, or is nil.
func (m *Machine) FirstLater(upTo event.Stamp, time int64) (first *detect.Likeness) {
	m.inspect(func(d *detect.Detector) {
		if l, found := d.FirstLater(upTo.Stream, upTo.Seq, time); found {
			first = &l
		}
	})
	return first
}
