package detect

import "github.com/skewmon/skewmon/internal/model/event"

// Mark is a standing that an export of a process's events must show, if it has any from position First to Last.
type Mark struct {
	First, Last uint64
	event.Standing
}

// Marks lists what only the process's home knows of it, in no order.
func (d *Detector) Marks(process string) (marks []Mark) {
	t := d.store.Lookup(process)
	if t == nil || absent(t) {
		return nil
	}
	w, lapses := d.watchersOf(t), d.Lapses(process)
	if info, _ := d.Process(process); t.Silenced() {
		lapses = append(lapses, Lapse{info.Events, w.until})
	}
	for _, l := range lapses {
		marks = append(marks, Mark{l.Pos - 1, l.Pos - 1, event.Standing{Left: l.Until}})
	}
	// If History fails, Step reports it.
	_ = d.store.Guard(func() {
		for _, k := range w.contests {
			marks = append(marks, Mark{t.LastBy(k.Lo), t.LastBy(k.Hi), event.Standing{Contested: k}})
		}
	})
	return marks
}
