package cause

import (
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// lackPage is for an event that has expired, or is in a hole.
func (w *Walker) lackPage(s *column.Stream, seq uint64, e *column.Point) {
	if last := s.Missing(seq); last == nil || w.admits(s, w.limitOf(last.Clock, e), last.Time, last.HLC) {
		w.lack(lead{stream: s, seq: seq}, true)
	}
}

// admitRun goes back from a row while its run's clock allows, but not below least. It returns the row that it came to, and the least that it tried.
func (w *Walker) admitRun(s *column.Stream, p *column.Page, from, least int, e *column.Point) (row, _ int) {
	if hlc := p.Records[from].HLC; !e.HLC.Less(hlc) {
		return from, least
	} else if w.isTooNew(hlc) {
		w.doubtOf(s).belied = true
		w.lack(lead{stream: s, seq: p.Seq + uint64(from)}, true)
		return from, least
	}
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
