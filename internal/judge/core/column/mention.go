package column

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Mention names an event by its Stream.ID and seq.
type Mention struct {
	ID  int32
	Seq uint64
	// If it is a stamp, its receiver had it by the HLC heardBy, and full may have its reading.
	heardBy event.HLC
	full    *event.Reading
}

// mention returns one of the page's links that is Packed, and that had been received by a row.
func (p *Page) mention(n uint32, row int) Mention {
	t := &p.Table
	m := Mention{ID: p.Senders[t.Links[n].Peer()].ID, Seq: t.Seq(t.Links[n]), heardBy: p.Records[row].HLC}
	if !t.Plain(n) {
		m.full = &t.Fulls[t.Link(n).Full-1]
	}
	return m
}

// BearsOut reports whether the view has the event that a stamp names, and that agrees with it. Any other stamp is left to a walk.
func (v *View) BearsOut(stamp *Mention) bool {
	for _, p := range slices.Backward(v.pages) {
		if p.stream.ID == stamp.ID && p.Seq <= stamp.Seq {
			return p.bearsOut(stamp)
		}
	}
	return false
}

func (p *Page) bearsOut(stamp *Mention) bool {
	row := stamp.Seq - p.Seq
	return row < uint64(len(p.Records)) && !stamp.heardBy.Less(p.Records[row].HLC) && (stamp.full == nil || !p.Contradicts(stamp.Seq, stamp.full))
}

// StreamID is that of the incarnation with which the view ends.
func (v *View) StreamID() int32 { return v.pages[len(v.pages)-1].stream.ID }

// Closing returns the event that ended one of the view's spells. If the view lacks that, no stream has its ID.
func (v *View) Closing(spell int) Mention {
	p, i := v.page(spell)
	if spell+1 == len(v.Classes) || i+1 == len(p.opens) || p.opens[i+1].row() < 0 {
		return Mention{ID: -1, Seq: math.MaxUint64}
	}
	return Mention{ID: p.stream.ID, Seq: p.Seq + uint64(p.opens[i+1].row())}
}

// Heard appends the newest few of the stamps that had been received when one of the view's spells began. They may be false.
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
		if p.Table.Links[n-1].Packed() {
			list = append(list, p.mention(n-1, row))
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
