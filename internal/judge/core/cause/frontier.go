package cause

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// frontier is how far a walk has come in each stream, and the page that walks last needed of it.
type frontier struct {
	// marks and notes go by Stream.ID. queue lists the marks that the walk has set, doubted the notes in which it has a doubt, and held those that have a stream.
	marks                []mark
	notes                []note
	queue, doubted, held []int32
	// holds says that the pages are kept from one walk to the next, and shared counts the walks that have had them.
	holds  bool
	shared int
	hidden *column.Stream
}

// mark says up to which seq a walk must scan a stream, and has. It fills one line of the cache.
type mark struct {
	want, done uint64
	// first, base and receipts are the page's Seq and Receipts. It changes no answer, and no charge, which page that is.
	first    uint64
	base     int64
	receipts []column.Receipt
	page     *column.Page
}

// note is the part of a mark that few stamps need.
type note struct {
	stream *column.Stream
	// fetched is the Seq of the newest page that was prefetched.
	fetched uint64
	doubt
}

// doubt has the newest seq that is a lead for not being saved. belied says that the stamp of the mark's want is false.
type doubt struct {
	unsaved uint64
	belied  bool
}

// Hold says that no page changes or leaves memory until Release, so that walks can share what they look up.
func (f *frontier) Hold() { f.holds = true }

// Release lets go of the pages.
func (f *frontier) Release() {
	for _, id := range f.held {
		f.marks[id], f.notes[id] = mark{}, note{}
	}
	f.held, f.holds, f.shared = f.held[:0], false, 0
}

// forget ends a walk.
func (f *frontier) forget() {
	for _, id := range f.queue {
		m := &f.marks[id]
		m.want, m.done = 0, 0
	}
	for _, id := range f.doubted {
		f.notes[id].doubt = doubt{}
	}
	if f.queue, f.doubted, f.shared = f.queue[:0], f.doubted[:0], f.shared+1; !f.holds {
		f.Release()
	}
}

// reached returns the newest event that the walk has come to, of the stream at a place in the queue.
func (f *frontier) reached(place int) lead {
	id := f.queue[place]
	return lead{stream: f.notes[id].stream, seq: f.marks[id].want}
}

func (f *frontier) doubtOf(s *column.Stream) *doubt {
	f.doubted = append(f.doubted, s.ID)
	return &f.notes[s.ID].doubt
}

// hide keeps an event and the later ones out of its stream's mark until reveal, so that enqueueAll stops at their stamps.
func (f *frontier) hide(e *column.Point) {
	if f.hidden = e.Stream; e.Stream != nil && int(e.Stream.ID) < len(f.marks) {
		m := &f.marks[e.Stream.ID]
		m.receipts = m.receipts[:min(e.Seq-min(e.Seq, m.first), uint64(len(m.receipts)))]
	}
}

func (f *frontier) reveal() {
	if s := f.hidden; s != nil && int(s.ID) < len(f.marks) && f.marks[s.ID].page != nil {
		m := &f.marks[s.ID]
		m.receipts = m.receipts[:len(m.page.Receipts.Of)]
	}
	f.hidden = nil
}

// enqueue has the walk scan a stream up to an event, unless its rank shows that it cannot follow the one that is sought.
func (w *Walker) enqueue(s *column.Stream, seq uint64) {
	if int(s.ID) >= len(w.marks) {
		more := w.reader.Streams() - len(w.marks)
		w.marks, w.notes = append(w.marks, make([]mark, more)...), append(w.notes, make([]note, more)...)
	}
	m := &w.marks[s.ID]
	switch {
	case seq <= m.want:
		return
	case seq-m.first < uint64(len(m.receipts)):
	case seq <= s.Saved:
		w.turn(m, s, seq)
	default:
		if d := w.doubtOf(s); seq > d.unsaved {
			d.unsaved = seq
			w.lack(lead{stream: s, seq: seq}, true)
		}
		return
	}
	if m.page != nil && m.base+int64(m.receipts[seq-m.first].Rank) <= w.oldest {
		return
	}
	if m.want == m.done {
		w.queue = append(w.queue, s.ID)
	}
	m.want = seq
}

// turn gives a mark the page that has a saved event, or none if that is missing.
func (w *Walker) turn(m *mark, s *column.Stream, seq uint64) {
	n := &w.notes[s.ID]
	if n.stream == nil {
		n.stream, w.held = s, append(w.held, s.ID)
	}
	p := w.reader.PageOf(s, seq)
	if m.page, m.receipts = p, nil; p == nil {
		return
	}
	m.first, m.base, m.receipts = p.Seq, p.Receipts.Base, p.Receipts.Of
	// Where walks outnumber the streams, others will soon need the events around this one.
	if w.shared > len(w.held) && p.Seq > n.fetched {
		n.fetched = p.Seq
		p.FetchReceipts(int(seq - p.Seq))
	}
}

// enqueueAll is enqueue for plain links, newest first, for as long as the marks have their events. It returns how many are left.
// Which of them are above the rank, and which are news, comes at random. So it does not branch on that, and its loads overlap.
func (f *frontier) enqueueAll(links []event.PackedLink, senders []column.Sender, rank int64) uint32 {
	if cap(f.queue)-len(f.queue) <= len(senders) {
		f.queue = slices.Grow(f.queue, len(senders)+1)
	}
	marks, queue, n := f.marks, f.queue[:cap(f.queue)], len(f.queue)
	i := len(links) - 1
	for ; i >= 0; i-- {
		s := &senders[links[i].Peer()]
		id, seq := int(s.ID), s.Base+links[i].Rise()
		if uint(id) >= uint(len(marks)) {
			break
		}
		m := &marks[id]
		want, row := m.want, seq-m.first
		if row >= uint64(len(m.receipts)) {
			if seq <= want && s.Stream != f.hidden {
				continue
			}
			break
		}
		if m.base+int64(m.receipts[row].Rank) <= rank {
			seq = 0
		}
		seq = max(seq, want)
		queue[n] = int32(id)
		n += one(seq != want) & one(want == m.done)
		m.want = seq
	}
	f.queue = f.queue[:n]
	return uint32(i + 1)
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
