package detect

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Marks lists what only the process's home knows of it, in no order.
func (d *Detector) Marks(process string) (marks []past.Mark) {
	t := d.store.Lookup(process)
	if t == nil || absent(t) {
		return nil
	}
	w, lapses := d.watchersOf(t), d.Lapses(process)
	if info, _ := d.Process(process); t.Silenced() {
		lapses = append(lapses, Lapse{Pos: info.Events, Until: w.until})
	}
	for _, l := range lapses {
		marks = append(marks, past.Mark{First: l.Pos - 1, Last: l.Pos - 1, Standing: event.Standing{Left: l.Until}})
	}
	// If History fails, Step reports it.
	_ = d.store.Guard(func() {
		for _, k := range w.contests {
			// No reader takes a later time.
			k.Lo, k.Hi = min(k.Lo, event.MaxTime), min(k.Hi, event.MaxTime)
			marks = append(marks, past.Mark{First: t.LastBy(k.Lo), Last: t.LastBy(k.Hi), Standing: event.Standing{Contested: k}})
		}
	})
	return marks
}
