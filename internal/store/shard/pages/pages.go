// Package pages answers questions about one process's saved events.
//
// A chunk of history is a page of the judge, and its memo is that page's head. So each event is read here with the label,
// clock and state that the judge gave it, but without the judge and without the shard's lock.
package pages

import (
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/memos"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// Chunks is one process's history, as a history.Snapshot has it.
type Chunks interface {
	Extent() (first, end uint64)
	Near(time int64, date func(memo []byte) (int64, bool)) uint64
	Read(pos uint64) (history.Chunk, error)
}

// Process is what a shard had of one, at one entry. It must have events.
type Process struct {
	Name    string
	History Chunks
	admission.Info
	Marks senders.Marks
	// Newest is the label of its last event.
	Newest int64
	// Forgotten is the latest label of an earlier process of its name, which the shard has forgotten.
	Forgotten int64
	// Epsilon serves the chunks of earlier releases, whose memos lack it.
	Epsilon int64
}

// Reader is one goroutine's way into a process's events. Once a read has failed, its answers mean nothing, and Err says why.
type Reader struct {
	Process
	// The events at positions from oldest up to end are kept.
	oldest, end uint64
	recent      [4]*page
	loads       int
	err         error
}

// page is a decoded chunk.
type page struct {
	*column.Page
	chunk  history.Chunk
	labels []int64
}

// NewReader reads nothing yet.
func NewReader(p Process) *Reader {
	r := &Reader{Process: p}
	r.oldest, r.end = p.History.Extent()
	return r
}

// Err returns the first failure. A chunk may have expired or moved since the snapshot, which a newer one mends.
func (r *Reader) Err() error { return r.err }

// pageAt returns nil if the position is not kept.
func (r *Reader) pageAt(pos uint64) *page {
	if pos < r.oldest || pos >= r.end || r.err != nil {
		return nil
	}
	for _, p := range r.recent {
		if p != nil && p.chunk.Pos <= pos && pos < p.chunk.End {
			return p
		}
	}
	p := new(page)
	if r.err = p.read(r.History, pos, r.Epsilon); r.err != nil {
		return nil
	}
	r.recent[r.loads%len(r.recent)] = p
	r.loads++
	return p
}

func (p *page) read(from Chunks, pos uint64, epsilon int64) (err error) {
	c := &p.chunk
	if *c, err = from.Read(pos); err != nil {
		return err
	}
	if c.Memo, err = memos.Current(c.Memo, &c.Frames[0], epsilon, nil); err != nil {
		return err
	}
	if p.Page, err = column.ReadPage(c.Memo, c.Frames); err != nil {
		return err
	}
	p.labels = p.Labels()
	return nil
}

// saved is one event. The zero value stands for one that is not kept, or not saved yet.
type saved struct {
	column.Point
	pos   uint64
	label int64
	facts event.Facts
	page  *page
	row   int
}

func (r *Reader) at(pos uint64) saved {
	p := r.pageAt(pos)
	if p == nil {
		return saved{}
	}
	row := int(pos - p.chunk.Pos)
	return saved{p.Point(row), pos, p.labels[row], p.Records[row].Facts, p, row}
}

func (e *saved) kept() bool { return e.page != nil }

// state returns the one that is in force at the event, unless that is unknown.
func (e *saved) state() (_ column.Opened, known bool) {
	if !e.kept() {
		return column.Opened{}, false
	}
	return e.page.StateAt(e.row)
}

// continues reports whether the state at the event before lasted until this one.
func (e *saved) continues(before *saved) bool {
	return e.kept() && e.Stream.Stream == before.Stream.Stream && e.Seq == before.Seq+1 && e.facts&event.HasGap == 0
}

// inForceAfter reports whether a known state may go on after an event.
func (r *Reader) inForceAfter(e *saved) bool {
	if _, known := e.state(); !known {
		return false
	}
	if next := r.at(e.pos + 1); next.kept() {
		return next.continues(e)
	}
	return !r.Sealed
}

// opener returns the position of the event that set the state at another, or else that of the oldest.
func (r *Reader) opener(e *saved, o *column.Opened) (pos uint64, kept bool) {
	if back := e.Seq - o.Seq; back <= e.pos-r.oldest {
		return e.pos - back, true
	}
	return r.oldest, false
}

// after returns the position of the first kept event whose label is above one, or the end.
func (r *Reader) after(label int64) uint64 {
	pos := r.History.Near(label, memos.LabelBefore)
	for p := r.pageAt(pos); p != nil; p = r.pageAt(pos) {
		pos = p.chunk.Pos + uint64(sort.Search(len(p.labels), func(row int) bool { return p.labels[row] > label }))
		if pos < p.chunk.End {
			break
		}
	}
	return pos
}

// lastBy returns the position of the last event at or before a label, or else of the oldest.
func (r *Reader) lastBy(label int64) uint64 { return max(r.after(label), r.oldest+1) - 1 }

// lapseAfter returns the label at which the process left its groups, if the shard gave up on it right after a position.
func (r *Reader) lapseAfter(pos uint64) (until int64, lapsed bool) {
	for _, l := range r.Marks.Lapses {
		if l.Events == pos+1 {
			return l.Until, true
		}
	}
	return 0, false
}
