package column

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Mention names an event by its Stream.ID and seq.
type Mention struct {
	ID  int32
	Seq uint64
}

// StreamID is that of the incarnation with which the view ends.
func (v *View) StreamID() int32 { return v.pages[len(v.pages)-1].stream.ID }

// Closing returns the event that ended one of the view's spells. If the view lacks that, no stream has its ID.
func (v *View) Closing(spell int) Mention {
	p, i := v.page(spell)
	if spell+1 == len(v.Classes) || i+1 == len(p.opens) || p.opens[i+1].row() < 0 {
		return Mention{-1, math.MaxUint64}
	}
	return Mention{p.stream.ID, p.Seq + uint64(p.opens[i+1].row())}
}

// Heard appends the newest few of the stamps that had been received when one of the view's spells began.
// It leaves out most that had been when an earlier one did, if that is not -1.
func (v *View) Heard(list []Mention, earlier, spell int) []Mention {
	if spell == 0 {
		return list
	}
	p, before := v.page(spell - 1)
	row := p.opens[before+1].row()
	if row < 0 {
		return list
	}
	end := p.Table.Ends[row].Links
	first := end - min(end, heardStamps)
	if i := before + 1 - (spell - earlier); earlier >= 0 && i > 0 && p.opens[i].row() >= 0 {
		first = max(first, p.Table.Ends[p.opens[i].row()].Links)
	}
	for n := end; n > first; n-- {
		if link := p.Table.Links[n-1]; link.Packed() {
			list = append(list, Mention{p.Senders[link.Peer()].ID, p.Table.Seq(link)})
		}
	}
	return list
}

// Incarnation is that of its newest event, or 0.
func (t *Track) Incarnation() uint64 {
	if t.stream == nil {
		return 0
	}
	return t.stream.Incarnation
}

// Senders lists those whose stamps its newest page has, in the order in which they came.
func (t *Track) Senders() []Sender {
	if t.page == nil {
		return nil
	}
	return t.page.Senders
}

// Closed reports whether a track's newest event is the `last` of its incarnation.
func (r *Reader) Closed(t *Track) bool {
	p := r.PageOf(t.stream, t.stream.Saved)
	return p != nil && p.Records[len(p.Records)-1].Facts&event.IsLast != 0
}

// Ceased reports whether one of the view's gaps opened with the `last` of an incarnation.
func (v *View) Ceased(spell int) bool {
	for _, p := range v.pages {
		if i := v.First + int64(spell) - p.Spell; i > 0 && i < int64(len(p.opens)) {
			row := p.opens[i].row()
			return row >= 0 && p.Records[row].Facts&event.IsLast != 0
		}
	}
	return false
}
