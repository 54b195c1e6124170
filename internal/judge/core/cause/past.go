package cause

import "github.com/skewmon/skewmon/internal/judge/core/column"

// Past walks back from each of several events in turn, as far as events can follow an old one, and reads no stamp twice.
// It reports how far it has reached into a stream, and from which of the events, whenever that is further than before.
// If stamps that are not saved may lead further, it names a missing event, and one of those that it hangs on.
func (w *Walker) Past(old *column.Point, events []*column.Point, reached func(from int, s column.Sender, seq uint64)) (missing Need, from int) {
	w.Walks++
	w.missing, w.since = Need{}, column.Dawn
	for i, f := range events {
		if !old.HLC.Less(f.HLC) {
			continue
		}
		first, before := len(w.queue), w.missing
		w.walk(old, f)
		for _, s := range w.queue[first:] {
			reached(i, s, w.marks[s.ID].want)
		}
		if w.missing != before {
			from = i
		}
	}
	w.forget()
	return w.missing, from
}
