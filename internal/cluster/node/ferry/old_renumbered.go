package ferry

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// After a restore a copy may hold events that its home has lost, and a sender may put others under their
// numbers. So an importer says what its last event was, and a home sends no more until it has one to
// compare, or a later one. If they differ, the copy goes on after a gap, with the home's state and numbers.

func printOf(l *detect.Likeness) *copying.Print {
	if l == nil {
		return nil
	}
	return copying.PrintOf(l.Time, l.State, l.Known)
}

func oldPrints(m *shard.Machine, lasts []event.Stamp) (prints []*copying.Print) {
	for _, l := range m.Likenesses(lasts) {
		prints = append(prints, printOf(l))
	}
	return prints
}

// oldReadGroup is readGroup, for backlogs that have read nothing.
func oldReadGroup(m *shard.Machine, group []*backlog, from places, undecided Undecided, read func(*backlog)) (copies []copying.Copy) {
	sideBySide(group, func(b *backlog) { b.oldSeek(from[b.process], undecided) })
	doubts := doubtCopies(m, group, from)
	copies = beginCopies(group, from)
	sideBySide(group, func(b *backlog) {
		d, doubted := doubts[b]
		if !doubted || d.other != nil {
			read(b)
		}
		if b.waits = doubted && b.err == nil && len(b.frames) == 0; doubted && b.err == nil && !b.waits {
			b.mend(d)
		}
	})
	return copies
}

// doubt is a home's reason not to send a process's frames as they are.
type doubt struct {
	// other is the home's event under the copy's last number, or if later is set, its first that is later
	// than the copy's last. It is nil while the home has yet to save either.
	other *detect.Likeness
	later bool
}

// doubtCopies is the home's side. The backlogs have found their positions, and read nothing.
func doubtCopies(m *shard.Machine, group []*backlog, from places) map[*backlog]doubt {
	var asked []*backlog
	var lasts []event.Stamp
	var names []string
	for _, b := range group {
		if place := from[b.process]; place.Print != nil && !b.jump && !b.more {
			asked, lasts, names = append(asked, b), append(lasts, place.Last.of(b.process)), append(names, b.process)
		}
	}
	doubts, infos := map[*backlog]doubt{}, m.Describe(names)
	for i, own := range m.Likenesses(lasts) {
		b, place := asked[i], from[names[i]]
		if own == nil || own.Time > place.Print.Time {
			if first := m.FirstLater(lasts[i], place.Print.Time); first != nil {
				doubts[b], b.pos, b.resume = doubt{first, true}, first.Pos, false
				continue
			}
		}
		switch {
		case own == nil && !place.Last.before(Mark{infos[i].Incarnation, infos[i].NextSeq}), own != nil && own.Pos >= b.pos:
			doubts[b] = doubt{}
		case b.resume:
			// Unless the two agree, the memo that it goes on from has the home's state.
			b.agrees = own != nil && own.Pos+1 == b.pos && *printOf(own) == *place.Print
		case own != nil && own.Pos+1 == b.pos && printOf(own).Differs(place.Print):
			doubts[b] = doubt{other: own}
		}
	}
	return doubts
}

// mend puts the gap before the first frame that was read. Only HTTP senders use a number twice,
// and all their frames are key frames, so the next does not depend on this one.
func (b *backlog) mend(d doubt) {
	first, other := b.frames[0].Frame, d.other
	if first.Incarnation != b.last.Incarnation || !first.Key || track.IsRecut(b.frames[0].memo) {
		return
	}
	if d.later {
		b.frames[0].memo = track.Renumbering()
	}
	var mended event.Encoder
	alone := history.Chunk{Frames: []event.Frame{*first}}
	b.err = alone.Events(0, uint64(first.Count), func(ev *event.Event) error {
		if ev.Seq == first.Seq {
			if ev.Gap = true; !ev.HasState && other.Known {
				ev.HasState, ev.State = true, other.State
			}
		}
		mended.Add(ev)
		return nil
	})
	measured := first.Measured
	*first = mended.Cut(nil)
	first.Measured = measured
}
