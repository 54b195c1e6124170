package cause

import "github.com/skewmon/skewmon/internal/judge/core/column"

// Past walks back from each of several events in turn, as far as events can follow an old one, and reads no stamp twice.
// It reports how far it has reached into a stream that has events here, and from which of the events, at least whenever that is further than before.
// If stamps that are not saved may lead further, it names a missing event, and one of those that it hangs on.
func (w *Walker) Past(old *column.Point, events []*column.Point, reached func(from int, s column.Sender, seq uint64)) (missing Need, from int) {
	w.Walks++
	w.since, w.tie = column.Dawn, unasked
	for i, f := range events {
		if !old.HLC.Less(f.HLC) {
			continue
		}
		first := len(w.queue)
		w.missing, w.leads, w.cut, w.spare = Need{}, w.leads[:0], nil, w.spare+spareEvents
		w.walk(old, f)
		if w.cut != nil {
			w.giveUp(old, w.cut)
		}
		for _, s := range w.queue[first:] {
			if m := &w.marks[s.ID]; !m.belied {
				reached(i, s, m.want)
			}
		}
		if w.missing.Stream == nil {
			continue
		}
		answer, lacked, has := w.recall(old, f)
		if !has {
			answer, lacked = &Answer{}, w.ask(old, f)
		}
		for _, stamp := range answer.Reached {
			if s := w.reader.Stream(stamp.Stream); s.Saved > 0 {
				reached(i, column.Sender{Stream: s, ID: s.ID}, stamp.Seq)
			}
		}
		if lacked.Stream != nil && missing.Met() {
			missing, from = lacked, i
		}
	}
	w.forget()
	w.spare = 0
	return missing, from
}
