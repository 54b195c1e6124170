package cause

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// aim sets up a walk to e, from an event with an HLC or else from some stamps.
func (w *Walker) aim(e *column.Point, start event.HLC) {
	if w.start = start; start.IsZero() {
		start.L = event.MaxTime
	}
	w.oldest, w.newest = column.RankOf(e.HLC), column.RankOf(start)
	w.headroom.Set(e.Time, e.HLC, e.Clock, max(w.since, e.Label()-2*w.Epsilon))
}

// drain scans the streams in the queue from an index on.
func (w *Walker) drain(first int, e *column.Point) (yes bool) {
	w.hide(e)
	for i := first; i < len(w.queue) && !yes; i++ {
		yes = w.scan(w.queue[i], e)
	}
	w.reveal()
	return yes
}

// scan follows the stamps of the events that a mark wants, for as long as those can follow e.
// It reports whether a stamp names e, or a later event of e's stream.
func (w *Walker) scan(id int32, e *column.Point) bool {
	m := &w.marks[id]
	p, after, upTo := m.page, m.done, m.want
	for m.done = upTo; upTo > after; {
		if p == nil || upTo-p.Seq >= uint64(len(p.Receipts.Of)) {
			if p = w.reader.PageOf(w.notes[id].stream, upTo); p == nil {
				w.lackPage(w.notes[id].stream, upTo, e)
				return false
			}
		}
		r, top, least := &p.Receipts, int(upTo-p.Seq), int(max(after+1, p.Seq)-p.Seq)
		of, row, full := r.Of, top, uint32(0)
		if w.headroom.Holds(&r.Ceiling) && r.Base+int64(of[top].Rank) <= w.newest {
			for oldest := w.oldest - r.Base; row >= least && int64(of[row].Rank) > oldest; row-- {
				full |= of[row].Full()
			}
			// An event that received nothing is less work than a stamp.
			w.Stamps += (top - row) / 2
		} else {
			row, least = w.admitRun(w.notes[id].stream, p, top, least, e)
			full = 1
		}
		if row == top {
			return false
		}
		from, to := uint32(0), of[top].End()
		if row >= 0 {
			from = of[row].End()
		}
		if w.Stamps += 2 + int(to-from); full == 0 && to-from <= fewStamps {
			to = from + w.enqueueAll(p.Table.Links[from:to], p.Senders, w.oldest)
		}
		if to > from && w.follow(p, from, to, full == 0, e) {
			return true
		}
		if row >= least {
			return false
		}
		upTo = p.Seq + uint64(least) - 1
	}
	return false
}

// follow queues the senders of some stamps, newest first. They may be known to be plain.
func (w *Walker) follow(p *column.Page, from, to uint32, plain bool, e *column.Point) bool {
	if to-from > fewStamps && e.Stream != nil && w.heardDirectly(p, from, to, e) {
		return true
	}
	since := to
	if plain {
		since = from
	}
	for to > from {
		if to <= since {
			since = p.Table.PlainSince(from, to)
		}
		if to = since + w.enqueueAll(p.Table.Links[since:to], p.Senders, w.oldest); to == from {
			break
		}
		to--
		if sender, seq, full := p.Stamp(to, to >= since); w.arrive(sender, seq, full, e) {
			return true
		}
	}
	return false
}

// fewStamps are followed sooner than they are searched.
const fewStamps = 32

// heardDirectly reports whether the newest of some stamps from e's stream plainly names e or a later event.
// A hub receives hundreds between two of any neighbour's, and each would be looked up in its sender's page.
func (w *Walker) heardDirectly(p *column.Page, from, to uint32, e *column.Point) bool {
	if w.home >= len(p.Senders) || p.Senders[w.home].Stream != e.Stream {
		place := slices.IndexFunc(p.Senders, func(s column.Sender) bool { return s.Stream == e.Stream })
		if place < 0 {
			return false
		}
		w.home = place
	}
	n := p.Table.LastOf(uint32(w.home), from, to)
	if n < 0 {
		return false
	}
	sender, seq, full := p.Stamp(uint32(n), false)
	return seq >= e.Seq && seq <= sender.Saved && !w.contradicts(sender, seq, full)
}

// arrive queues the sender of one stamp, or reports that it names e or a later event of e's stream.
// A stamp may be false, so it leads nowhere until its event is saved.
func (w *Walker) arrive(sender *column.Stream, seq uint64, full *event.Reading, e *column.Point) bool {
	switch home := sender == e.Stream; {
	case home && seq < e.Seq:
	case full == nil && !home:
		w.enqueue(sender, seq)
	case full == nil && seq == e.Seq:
		return true
	case !home && !mayFollow(sender, full, e):
	case seq > sender.Saved || w.contradicts(sender, seq, full):
		w.lack(lead{sender, seq, full}, true)
	case home:
		return true
	default:
		w.enqueue(sender, seq)
	}
	return false
}

// mayFollow reports whether a full stamp can name an event that follows e, or e itself.
// A client that was sealed sends its unsaved events again under a new incarnation, while stamps keep the old.
func mayFollow(sender *column.Stream, stamp *event.Reading, e *column.Point) bool {
	return e.HLC.Less(stamp.HLC) || e.HLC == stamp.HLC && e.Stream != nil && sender.Process == e.Stream.Process
}

// contradicts reports whether the saved event that a stamp names shows it to be false. Its true sender is then unknown.
func (w *Walker) contradicts(s *column.Stream, seq uint64, full *event.Reading) bool {
	p := w.reader.PageOf(s, seq)
	return p != nil && (full != nil && p.Contradicts(seq, full) || w.isTooNew(p.Records[seq-p.Seq].HLC))
}

// isTooNew reports whether no chain can lead from an event to the walk's start. Nothing else shows that a stamp with no reading is false.
func (w *Walker) isTooNew(hlc event.HLC) bool { return !w.start.IsZero() && w.start.Less(hlc) }
