package column

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A track would need a head in memory, and in each checkpoint, for every page that History keeps. So one slot, a volume,
// stands for all the old pages of a run of events. It has the first one's head, and finds the others among the memos.

// Archive is a History that also keeps the heads of pages.
type Archive interface {
	// Memo returns that of the page which has an event. Page lends that, and all of the page's frames, to read.
	Memo(stream event.Stream, seq uint64) ([]byte, error)
	Page(stream event.Stream, seq uint64, read func(memo []byte, frames []event.Frame) error) error
}

// volume is a cache, so nothing in it changes a result.
type volume struct {
	mu sync.Mutex
	// leaves has, in order, the pages that were read lately, or are pinned.
	leaves []*leaf
	// recent is the one that was last found. A hub's walks ask each of its neighbours for the same page again and again.
	recent atomic.Pointer[leaf]
	// usual is the size of the last to be read.
	usual room
	// needed is the last answer of seqAt, since a predicate that waits asks the same again and again.
	needed place
}

// leaf is a volume's page, which lies from one place up to the next. All that a search reads of it comes first.
type leaf struct {
	first, next place
	*slot
}

// place is where a page begins. All three rise from page to page, though only the seq must.
type place struct {
	seq          uint64
	label, spell int64
}

// past returns the place that lies as far beyond this one as another lies before it.
func (p place) past(before place) place {
	return place{2*p.seq - before.seq, p.label + min(p.label-before.label, Dusk-p.label), 2*p.spell - before.spell}
}

// following returns the place of the page that continues a closed one.
func (p *Page) following() place {
	return place{p.Seq + uint64(len(p.Records)), p.End(), p.Spell + int64(len(p.opens)) - 1}
}

func (h *Head) place() place { return place{h.Seq, h.Label, h.Spell} }

// Archived says that the Archive will have the head of the page that has just begun.
func (t *Track) Archived() {
	s := t.slots[len(t.slots)-1]
	s.archived, s.memo = true, s.Memo()
}

// Compact makes volumes of the pages that the newest events have left well behind.
func (t *Track) Compact() {
	for i := t.compacted; i+2 < len(t.slots); i = t.compacted {
		first, n := t.slots[i], 1
		first.volume.tidy()
		old := func(s *slot) bool { return s.end < t.Watermark()-2*clock.MostReach(s.Epsilon) }
		for i+n+1 < len(t.slots) && old(t.slots[i+n]) && t.slots[i+n-1].continuedBy(t.slots[i+n]) {
			n++
		}
		if n > 1 {
			t.bind(i, n)
		}
		if i+2 == len(t.slots) || !old(t.slots[i+1]) {
			return
		}
		t.compacted++
	}
}

func (s *slot) continuedBy(next *slot) bool {
	return s.archived && next.archived && next.Stream == s.Stream && next.Seq == s.Seq+uint64(s.count) && !next.Cut && !next.Resumes
}

// bind puts a volume in the place of some slots, which are all in their stream's list too.
func (t *Track) bind(i, n int) {
	first := t.slots[i]
	all := first
	if first.volume == nil {
		all = &slot{Head: first.Head, track: t, count: first.count, hull: first.hull, archived: true, volume: &volume{}}
	}
	for _, s := range t.slots[i+1 : i+n] {
		all.count, all.end = all.count+s.count, s.end
		all.hull.Include(&s.hull)
	}
	for _, s := range t.slots[i : i+n] {
		if p := s.page.Load(); p != nil && s.pinned.Load() {
			all.volume.leaves = append(all.volume.leaves, &leaf{s.place(), p.following(), s})
		}
	}
	stream := all.Stream
	j := Search(stream.seqs, int64(all.Seq))
	stream.slots, stream.seqs = slices.Replace(stream.slots, j, j+n, all), slices.Delete(stream.seqs, j+1, j+n)
	t.slots = slices.Replace(t.slots, i, i+n, all)
	t.labels, t.spells = slices.Delete(t.labels, i+1, i+n), slices.Delete(t.spells, i+1, i+n)
}

// tidy drops the leaves whose pages were evicted.
func (v *volume) tidy() {
	if v != nil {
		v.leaves = slices.DeleteFunc(v.leaves, func(l *leaf) bool { return l.page.Load() == nil })
	}
}

// inMemory yields those of a slot's pages that are.
func (s *slot) inMemory(yield func(*Page) bool) {
	if p := s.page.Load(); p != nil {
		yield(p)
	}
	if s.volume == nil {
		return
	}
	for _, l := range s.volume.leaves {
		if p := l.page.Load(); p != nil && !yield(p) {
			return
		}
	}
}

// find returns the last of a slot's pages whose place is not beyond what is sought, or else its first.
func (s *slot) find(r *Reader, beyond func(place) bool) *slot { return s.findNear(r, beyond, 0) }

// holding returns the one of a slot's pages that has an event.
func (s *slot) holding(r *Reader, seq uint64) *slot {
	if s.volume == nil {
		return s
	}
	if l := s.volume.recent.Load(); l != nil && l.first.seq <= seq && seq < l.next.seq && l.page.Load() != nil {
		return l.slot
	}
	return s.findNear(r, func(p place) bool { return p.seq > seq }, max(seq, 1))
}

// findNear is find. Unless seq is 0, the page has that event.
func (s *slot) findNear(r *Reader, beyond func(place) bool, seq uint64) *slot {
	v := s.volume
	if v == nil {
		return s
	}
	if l := v.recent.Load(); l != nil && !beyond(l.first) && beyond(l.next) && l.page.Load() != nil {
		return l.slot
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	lo, hi := s.Seq, s.Seq+uint64(s.count)
	i := sort.Search(len(v.leaves), func(i int) bool { return v.leaves[i].first.seq > s.Seq && beyond(v.leaves[i].first) })
	if i > 0 {
		before := v.leaves[i-1]
		if before.next.seq == hi || beyond(before.next) {
			v.recent.Store(before)
			return before.slot
		}
		lo = before.next.seq
		if seq == 0 && beyond(before.next.past(before.first)) {
			// Most readers go on with the next page, and that is likely to be as long.
			seq = lo
		}
	}
	if i < len(v.leaves) {
		hi = v.leaves[i].first.seq
	}
	var l *leaf
	if seq > 0 {
		l = s.readLeaf(max(seq, lo), r)
		lo = l.next.seq
	}
	if l == nil || lo < hi && !beyond(l.next) {
		l = s.readLeaf(r.bisect(s.Stream, lo, hi, beyond).Seq, r)
	}
	v.leaves = slices.Insert(v.leaves, i, l)
	v.tidy()
	v.recent.Store(l)
	return l.slot
}

// following returns the page of a volume that comes after one, or nil.
func (s *slot) following(page *slot, r *Reader) *slot {
	seq := page.Seq + uint64(page.count)
	if s.volume == nil || seq == s.Seq+uint64(s.count) {
		return nil
	}
	return s.holding(r, seq)
}

// pagesOf yields those of some slots, from the one that find gives for the first.
func (r *Reader) pagesOf(slots []*slot, beyond func(place) bool, yield func(*Page) bool) {
	for n, s := range slots {
		if n == 1 {
			beyond = func(place) bool { return true }
		}
		for page := s.find(r, beyond); page != nil; page = s.following(page, r) {
			if !yield(page.load(r)) {
				return
			}
		}
	}
}

// seqAt returns that with which a volume's page at a label begins.
func (s *slot) seqAt(label int64, r *Reader) uint64 {
	needed := &s.volume.needed
	if needed.seq == 0 || needed.label != label {
		*needed = place{seq: r.bisect(s.Stream, s.Seq, s.Seq+uint64(s.count), reaching(label)).Seq, label: label}
	}
	return needed.seq
}

// reaching seeks the first page whose last label is at least the given one.
func reaching(label int64) func(place) bool { return func(p place) bool { return p.label >= label } }

// bisect is find among the pages from one seq up to another, for the head alone.
func (r *Reader) bisect(stream *Stream, lo, hi uint64, beyond func(place) bool) *Head {
	found := r.headOf(stream, lo)
	for lo+1 < hi {
		middle := lo + (hi-lo)/2
		if h := r.headOf(stream, middle); h.Seq > found.Seq && beyond(h.place()) {
			hi = h.Seq
		} else {
			found, lo = h, middle
		}
	}
	return found
}

// headOf reads that of the page which has an event.
func (r *Reader) headOf(stream *Stream, seq uint64) *Head {
	h := new(Head)
	memo, err := r.store.config.Archive.Memo(stream.Stream, seq+stream.shift)
	if err == nil {
		err = r.readMemoOf(stream, memo, h)
	}
	if err != nil {
		panic(LoadError{fmt.Errorf("finding seq %d of %s: %w", seq, stream.Process, err)})
	}
	return h
}

// readMemoOf sets h to the head of one of a stream's pages.
func (r *Reader) readMemoOf(stream *Stream, memo []byte, h *Head) error {
	r.likeliest = stream
	err := r.readMemoInto(h, memo)
	r.likeliest = nil
	h.rename(stream)
	return err
}

// readLeaf decodes the one of a volume's pages that has an event.
func (s *slot) readLeaf(seq uint64, r *Reader) *leaf {
	l := &leaf{slot: &slot{track: s.track}}
	h, b := &l.Head, s.track.successor()
	err := r.store.config.Archive.Page(s.Stream.Stream, seq+s.Stream.shift, func(memo []byte, frames []event.Frame) error {
		if err := r.readMemoOf(s.Stream, memo, h); err != nil {
			return err
		}
		return b.rebuild(s.track, h, frames, cmp.Or(s.volume.usual, s.track.usual), r)
	})
	if err != nil {
		panic(LoadError{fmt.Errorf("reading %s at seq %d: %w", s.track.Name, seq, err)})
	}
	p := b.page
	l.count, l.end, s.volume.usual = len(p.Records), p.End(), p.used()
	l.first, l.next = h.place(), p.following()
	r.Loads++
	l.page.Store(p)
	r.store.lease(l.slot)
	return l
}
