package cause

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// drain scans the streams in the queue from an index on.
func (w *Walker) drain(first int, e *column.Point) (yes bool) {
	for first < len(w.queue) {
		live := w.sift(first, e.HLC)
		first = len(w.queue)
		for _, i := range live {
			s := w.queue[i]
			m := &w.marks[s.ID]
			after, upTo := m.done, m.want
			if m.done = upTo; w.scan(s.Stream, after, upTo, e) {
				return true
			}
		}
	}
	return false
}

// sift marks as done those in the queue, from an index on, whose events cannot follow an HLC. It returns the places of the others.
// It does not branch on which, so their misses of the cache overlap.
func (w *Walker) sift(first int, hlc event.HLC) []int32 {
	queue := w.queue[first:]
	if len(w.live) < len(queue) {
		w.live = make([]int32, 2*len(queue))
	}
	live, n := w.live, 0
	for i, s := range queue {
		m, later := &w.marks[s.ID], 1
		if p := w.reader.PageOf(s.Stream, m.want); p != nil {
			later = follows(p.Records[m.want-p.Seq].HLC, hlc)
		}
		live[n] = int32(first + i)
		n += later
		m.done += (m.want - m.done) & uint64(later-1)
	}
	return live[:n]
}

func (w *Walker) enqueue(s *column.Stream, seq uint64) {
	if int(s.ID) >= len(w.marks) {
		w.marks = append(w.marks, make([]mark, w.reader.Streams()-len(w.marks))...)
	}
	switch m := &w.marks[s.ID]; {
	case seq <= m.want:
	case seq <= s.Saved:
		if m.want == m.done {
			w.queue = append(w.queue, sender{s, s.ID})
		}
		m.want = seq
	case seq > m.unsaved:
		m.unsaved, w.ahead = seq, append(w.ahead, s.ID)
		w.lack(lead{stream: s, seq: seq}, true)
	}
}

// scan follows the stamps of a stream's events after one seq and up to another, for as long as
// those can follow e. It reports whether a stamp names e, or a later event of e's stream.
func (w *Walker) scan(s *column.Stream, after, upTo uint64, e *column.Point) bool {
	for upTo > after {
		p := w.reader.PageOf(s, upTo)
		if p == nil {
			if last := s.Missing(upTo); last == nil || w.admits(s, w.limitOf(last.Clock, e), last.Time, last.HLC) {
				w.lack(lead{stream: s, seq: upTo}, true)
			}
			return false
		}
		top, records := int(upTo-p.Seq), p.Records
		if follows(records[top].HLC, e.HLC) == 0 {
			return false
		}
		if w.isTooNew(records[top].HLC) {
			w.marks[s.ID].belied = true
			w.lack(lead{stream: s, seq: upTo}, true)
			return false
		}
		least := int(max(after+1, p.Seq) - p.Seq)
		// From this reading on, none of the page's clocks limits the walk.
		sure := max(e.Time+p.Ceiling.Lead(e.Clock), max(w.since, e.Label()-2*w.Epsilon)+p.Ceiling.Shift)
		row, hlc := top, e.HLC
		for near := max(least, top-fewRows); row >= near && follows(records[row].HLC, hlc) != 0 && records[row].Time >= sure; {
			row--
		}
		// An event that received nothing is less work than a stamp.
		w.Stamps += 2 + (top-row)/2
		if row >= least && follows(records[row].HLC, hlc) != 0 {
			row, least = w.admitRun(s, p, row, least, e)
		}
		if w.follow(p, p.Table.Start(row+1).Links, p.Table.Ends[top].Links, e) {
			return true
		}
		if row >= least {
			return false
		}
		upTo = p.Seq + uint64(least) - 1
	}
	return false
}

// fewRows are tested one by one.
const fewRows = 32

// admitRun goes back from a row while its run's clock allows, but not below least. It returns the row that it came to, and the least that it tried.
func (w *Walker) admitRun(s *column.Stream, p *column.Page, from, least int, e *column.Point) (row, _ int) {
	first, c := p.RunOf(from)
	limit := w.limitOf(c, e)
	least = max(least, first)
	if oldest := &p.Records[least]; oldest.Time >= max(limit.floor, limit.dated) && e.HLC.Less(oldest.HLC) {
		// All the later ones are admitted too.
		return least - 1, least
	}
	for row = from; row >= least && w.admits(s, limit, p.Records[row].Time, p.Records[row].HLC); {
		row--
	}
	w.Stamps += (from - row) / 2
	return row, least
}

// limit says which events of one clock a walk goes through, on its way back to an event.
type limit struct {
	after event.HLC
	// floor is the reading before which one certainly happened before that event, or is too old for the walk.
	floor int64
	// An unmeasured clock may be slow. So one that reads before recent is too old only if its HLC is before heard too.
	recent, heard int64
	// An HLC past dragged was raised by a later reading than the event's, so it does not say which came first. Without shared
	// bounds, only the dates then keep a walk from going back to that message, hours ago. By those, a reading before dated is earlier.
	dragged, dated int64
	// measured says that both dates rest on measurements, and not on a declaration or a claim.
	measured bool
}

// spareEvents is how far a walk goes past dates that may be wrong. journal/bugs/dragged-chain-refutes-nothing.md has what that costs.
const spareEvents = 4096

func (w *Walker) admits(s *column.Stream, l limit, reading int64, hlc event.HLC) bool {
	switch {
	case reading < l.floor || !l.after.Less(hlc):
		return false
	case reading < l.recent && hlc.L < l.heard:
		return false
	case reading >= l.dated || hlc.L <= l.dragged:
		return true
	case l.measured:
		return false
	case w.spare == 0:
		w.cut = append(w.cut, s.Process)
		return false
	}
	w.spare--
	return true
}

func (w *Walker) limitOf(c *clock.Clock, e *column.Point) limit {
	most := clock.MostReach(w.Epsilon)
	early, late := e.Clock.Span.Hi-e.Clock.Shift, c.Shift-c.Span.Lo
	margin := 2*w.Epsilon + min(early, most) + min(late, most)
	l := limit{after: e.HLC, floor: w.since + c.Shift, recent: column.Dawn, dragged: e.Time + margin, dated: e.Label() - margin + c.Shift}
	if w.since > column.Dawn && !c.Is(clock.Measured) {
		l.floor, l.recent, l.heard, l.dated = column.Dawn, l.floor, w.since+e.Clock.Shift, max(l.dated, l.floor)
	}
	l.measured = (e.Clock.Traits & c.Traits).Is(clock.Measured) && max(early, late) <= most
	if skew, related := clock.Between(c, e.Clock); related {
		l.floor = max(l.floor, e.Time+min(skew.Lo, skew.Hi))
	}
	return l
}

// follow queues the senders of some stamps, newest first.
func (w *Walker) follow(p *column.Page, from, to uint32, e *column.Point) bool {
	w.Stamps += int(to - from)
	for {
		if to = w.enqueuePlain(p, from, to, e); to == from {
			return false
		}
		to--
		link := p.Table.Link(to)
		var full *event.Reading
		if link.Full != 0 {
			full = &p.Table.Fulls[link.Full-1]
		}
		if w.arrive(p.Senders[link.Peer].Stream, link.Seq, full, e) {
			return true
		}
	}
}

// enqueuePlain is enqueue for the newest of some stamps, up to one that needs arrive. It returns where the rest end.
// Which stamps are news comes at random, so it does not branch on that.
func (w *Walker) enqueuePlain(p *column.Page, from, to uint32, e *column.Point) uint32 {
	senders, marks, n := p.Senders, w.marks, len(w.queue)
	if cap(w.queue)-n <= len(senders) {
		w.queue = slices.Grow(w.queue, len(senders)+1)
	}
	if extra := p.Table.Extra(); int(from) < len(extra) {
		odd := min(to, uint32(len(extra)))
		for odd > from && extra[odd-1] == 0 {
			odd--
		}
		from = odd
	}
	queue, links, home, before := w.queue[:cap(w.queue)], p.Table.Links[from:to], e.Stream, e.Seq-1
	i := len(links) - 1
	for ; i >= 0; i-- {
		s := &senders[links[i].Peer()]
		seq, most := s.Base+links[i].Rise(), s.Saved
		news := seq
		if s.Stream == home {
			most = before
		}
		if s.Stream == home {
			news = 0
		}
		if seq > most || uint(s.ID) >= uint(len(marks)) {
			break
		}
		m := &marks[s.ID]
		queue[n] = sender{s.Stream, s.ID}
		n += one(news > m.want) & one(m.want == m.done)
		m.want = max(m.want, news)
	}
	w.queue = w.queue[:n]
	return from + uint32(i+1)
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// follows is 1 if an HLC is above another, and else 0.
func follows(h, other event.HLC) int { return one(h.L+int64(one(h.C > other.C)) > other.L) }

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
