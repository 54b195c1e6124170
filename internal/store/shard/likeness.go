package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Likenesses describes the events that the stamps name, with nil for one that is not kept.
func (m *Machine) Likenesses(events []event.Stamp) []*detect.Likeness {
	return recallEach(m, events, func(d *detect.Detector, s event.Stamp) *detect.Likeness {
		if l, kept := d.LikenessOf(s.Stream, s.Seq); kept {
			return &l
		}
		return nil
	})
}

// FirstLater describes the event from which a stream's events up to a stamp's are later than a time, or is nil.
func (m *Machine) FirstLater(upTo event.Stamp, time int64) (first *detect.Likeness) {
	m.recall(func(d *detect.Detector) {
		if l, found := d.FirstLater(upTo.Stream, upTo.Seq, time); found {
			first = &l
		}
	})
	return first
}
