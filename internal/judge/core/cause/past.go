package cause

import "github.com/skewmon/skewmon/internal/judge/core/column"

// Past walks back from each of several events in turn, as far as events can follow an old one, and reads no stamp twice.
// It reports how far it has reached into a stream that has events here, and from which of the events, at least whenever that is further than before.
// If stamps that are not saved may lead further, it names a missing event, and one of those that it hangs on.
func (w *Walker) Past(old *column.Point, events []*column.Point, reached func(from int, s column.Sender, seq uint64)) (missing Need, from int) {
	missing, from = w.past(unasked, old, events, reached)
	if missing.Stream != nil && missing.Met() && !isAnyChain(missing.Stream.Stream) {
		// What is lost past the dates casts no doubt.
		return w.past(dated, old, events, func(int, column.Sender, uint64) {})
	}
	return missing, from
}

func (w *Walker) past(tie Tie, old *column.Point, events []*column.Point, reached func(from int, s column.Sender, seq uint64)) (missing Need, from int) {
	w.Walks++
	w.since, w.tie = column.Dawn, tie
	for i, f := range events {
		if !old.HLC.Less(f.HLC) {
			continue
		}
		first := len(w.queue)
		if w.missing, w.leads, w.cut = (Need{}), w.leads[:0], nil; tie != dated {
			w.spare += spareEvents
		}
		if w.walk(old, f); w.cut != nil && tie != dated {
			w.giveUp(old, w.cut)
		}
		for place := first; place < len(w.queue); place++ {
			if l := w.reached(place); !w.notes[l.stream.ID].belied {
				reached(i, column.Sender{Stream: l.stream, ID: l.stream.ID}, l.seq)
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
		if lacked.Stream != nil && outweighs(lacked, missing) {
			missing, from = lacked, i
		}
	}
	w.forget()
	w.spare = 0
	return missing, from
}

// outweighs ranks what walks lack: an event that is awaited, then a walk that gave up, and then an event that is lost.
func outweighs(n, other Need) bool {
	return other.Stream == nil || other.Met() && (!n.Met() || !isAnyChain(other.Stream.Stream))
}
