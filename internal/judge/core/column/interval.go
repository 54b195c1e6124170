package column

import (
	"iter"
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Interval is a spell whose state is known.
type Interval struct {
	// Seq is that of the event that set the state. Open is that event too, unless the interval is clipped.
	Seq uint64
	// Close is the newest event while the interval is not Closed.
	Open, Close Point
	// End is the greatest reading among its events, or if it is clipped among its good ones.
	End    int64
	Closed bool
	State  event.State
}

// pageOfSpell returns the page in which a spell closes, or else the newest, and the spell's index there.
func (r *Reader) pageOfSpell(t *Track, spell int64) (*Page, int) {
	p := t.page
	if spell < p.Spell {
		p = t.slots[Search(t.spells, spell+1)-1].find(r, func(p place) bool { return p.spell > spell }).load(r)
	}
	return p, int(spell - p.Spell)
}

// End returns the label at which a track's spell ends. That of an open one is the watermark.
func (r *Reader) End(t *Track, spell int64) (label int64, closed bool) {
	p, i := r.pageOfSpell(t, spell)
	return p.Starts[i+1], i+1 < len(p.opens)
}

// Class returns that of a track's spell under the rule of a slot, which must not put off its classes.
func (r *Reader) Class(t *Track, slot int, spell int64) rules.Class {
	p, i := r.pageOfSpell(t, spell)
	return p.Classes[slot].Of[i]
}

// Interval sets v to a track's spell, which must not be a gap.
func (r *Reader) Interval(t *Track, spell int64, v *Interval) {
	p, i := r.pageOfSpell(t, spell)
	from, to := p.opens[i].row(), len(p.Records)-1
	v.Closed = i+1 < len(p.opens)
	if v.Closed {
		to = p.opens[i+1].row()
	}
	p.point(from, &v.Open)
	p.point(to, &v.Close)
	v.Seq, v.End = v.Open.Seq, p.ending(p.peak(from, to), v.Close.Time)
	p.stateAt(from, &v.State)
}

// Around yields an interval's last event before a range of labels, if it has one, and then those up to its first
// after the range. The point is valid until the next is yielded.
func (r *Reader) Around(v *Interval, from, to int64) iter.Seq[*Point] {
	return func(yield func(*Point) bool) {
		before, waits, at := v.Open, true, Point{}
		for p, row := range r.rowsFrom(v.Open.Stream, v.Open.Seq+1, from) {
			p.point(row, &at)
			if at.Seq <= v.Open.Seq {
				continue
			}
			if at.Seq > v.Close.Seq {
				break
			}
			if waits && at.Label() < from {
				before = at
				continue
			}
			if waits && (!yield(&before) || before.Label() > to) {
				return
			}
			waits = false
			if !yield(&at) || at.Label() > to {
				return
			}
		}
		if waits && yield(&before) && before.Seq < v.Close.Seq && len(v.Open.Stream.slots) == 0 {
			// Its pages have expired, but the newest head has its last event.
			yield(&v.Close)
		}
	}
}

// rowsFrom yields a stream's rows, from a little before the first that has at least a seq and a label.
func (r *Reader) rowsFrom(s *Stream, seq uint64, label int64) iter.Seq2[*Page, int] {
	return func(yield func(*Page, int) bool) {
		i := len(s.slots) - 1
		if i < 0 {
			return
		}
		beyond := func(p place) bool { return p.seq > seq && p.label >= label }
		if beyond(s.slots[i].place()) {
			i = sort.Search(i, func(i int) bool { return beyond(s.slots[i+1].place()) })
		}
		first := true
		r.pagesOf(s.slots[i:], beyond, func(p *Page) bool {
			row := 0
			if first {
				row, first = p.rowBefore(seq, label), false
			}
			for row < len(p.Records) && yield(p, row) {
				row++
			}
			return row >= len(p.Records)
		})
	}
}

// rowBefore returns a row that is not after the one with a seq, or else is before all with a label. It may be rowOfLast.
func (p *Page) rowBefore(seq uint64, label int64) int {
	row := 0
	if p.head.Last.Stream == p.stream {
		row = rowOfLast
	}
	if i := p.runsUpTo(label - 1); i > 0 {
		row = int(p.runRows[i-1])
	}
	if seq >= p.Seq {
		row = max(row, int(seq-p.Seq))
	}
	return row
}

// Clip narrows an interval that is judged at a label to readings from good clocks, and reports whether it has any.
//
// It then opens with the stretch of good events that is newest at the label, so a violation that outlasts some skew is
// cited from there. It ends with its greatest good reading. Close stays, since messages and bounds hold on any clock.
func (r *Reader) Clip(v *Interval, label int64, good func(*clock.Clock) bool) bool {
	keepsOpen, keepsEnd := good(v.Open.Clock), good(v.Close.Clock)
	if keepsOpen && keepsEnd {
		return true
	}
	open, end := v.Open, int64(-1)
	var known *clock.Clock
	isGood, wasGood := false, false
	for at := range r.Around(v, label-Lookback, label+Lookback) {
		if at.Clock != known {
			known, isGood = at.Clock, good(at.Clock)
		}
		if isGood && !wasGood && !keepsOpen && (end < 0 || at.Label() <= label) {
			open, end = *at, at.Time
		}
		wasGood = isGood
		if isGood {
			end = max(end, at.Time)
		}
	}
	if end < 0 && !keepsOpen {
		return false
	}
	v.Open = open
	if !keepsEnd || v.End < end {
		v.End = max(end, open.Time)
	} else if !keepsOpen && v.End > v.Close.Time {
		v.End = max(end, v.Close.Time)
	}
	return true
}

// PageOf returns the page that has one of an incarnation's events, or nil if that has expired or is in a hole.
func (r *Reader) PageOf(s *Stream, seq uint64) *Page {
	if s.open != nil && seq >= s.open.Seq {
		return s.open
	}
	return r.closedPageOf(s, seq)
}

func (r *Reader) closedPageOf(s *Stream, seq uint64) *Page {
	if p := r.shortcuts.find(s.ID, seq); p != nil {
		return p
	}
	n := len(s.seqs) - 1
	if n < 1 || seq < uint64(s.seqs[n-1]) || seq >= uint64(s.seqs[n]) {
		n = Search(s.seqs, int64(seq)+1)
	}
	if n > 0 && seq < s.slots[n-1].Seq+uint64(s.slots[n-1].count) {
		p := s.slots[n-1].holding(r, seq).load(r)
		r.shortcuts.note(s.ID, p)
		return p
	}
	return nil
}

// Missing returns the event before the first page that follows one which is in no page, or nil if that is not known.
func (s *Stream) Missing(seq uint64) *Point {
	n := Search(s.seqs, int64(seq)+1)
	if n == len(s.slots) || s.slots[n].Last.Stream != s {
		return nil
	}
	return &s.slots[n].Last
}
