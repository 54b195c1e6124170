package verdictlog

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
	"unique"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// slot holds what many verdicts repeat: a predicate, and the incarnation and the
// state's shape for each cited interval. Those never change.
type slot struct {
	predicate *verdict.Predicate
	parties   []party
	// since is the ordinal of its first verdict after the newest Mark, or a later one.
	since atomic.Uint64
}

// pairSlot is a slot that cites two intervals, with what it points to, so that a reader fetches it in one piece.
type pairSlot struct {
	slot
	parties   [2]party
	predicate verdict.Predicate
	processes [2]string
}

type party struct {
	incarnation uint64
	shape       string
}

func emptySlot(p *verdict.Predicate, parties int) *slot {
	if parties != 2 || len(p.Processes) != 2 {
		return &slot{predicate: p, parties: make([]party, parties)}
	}
	s := &pairSlot{predicate: *p, processes: [2]string(p.Processes)}
	s.slot.predicate, s.slot.parties, s.predicate.Processes = &s.predicate, s.parties[:], s.processes[:]
	return &s.slot
}

func newSlot(v *verdict.Verdict) *slot {
	s := emptySlot(v.Predicate, len(v.Intervals))
	for i, in := range v.Intervals {
		s.parties[i] = party{in.Incarnation, in.State.Shape}
	}
	return s
}

// cites reports whether the slot suits these intervals. A shape may change with
// every state, so another shape is spelt out in the record and makes no new slot.
func (s *slot) cites(intervals []verdict.Interval) bool {
	if len(intervals) > len(s.parties) {
		return false
	}
	if len(intervals) < len(s.predicate.Processes) {
		// The record says whose they are.
		return true
	}
	for i := range intervals {
		if intervals[i].Incarnation != s.parties[i].incarnation {
			return false
		}
	}
	return true
}

// bytes is about the memory that it takes, with its place in a table.
func (s *slot) bytes() int {
	const slotBytes, nameBytes, partyBytes = 200, 16, 24
	n := slotBytes + len(s.predicate.Rule)
	for _, name := range s.predicate.Processes {
		n += nameBytes + len(name)
	}
	for _, p := range s.parties {
		n += partyBytes + len(p.shape)
	}
	return n
}

func samePredicate(a, b *verdict.Predicate) bool {
	return a == b || a.ID == b.ID && a.Rule == b.Rule && a.Epsilon == b.Epsilon && slices.Equal(a.Processes, b.Processes)
}

func (s *slot) equals(other *slot) bool {
	return other != nil && samePredicate(s.predicate, other.predicate) && slices.Equal(s.parties, other.parties)
}

func (s *slot) append(b []byte) []byte {
	p := s.predicate
	b = varint.AppendUints(varint.AppendBytes(b, p.Rule), uint64(p.ID), uint64(p.Epsilon), uint64(len(p.Processes)))
	for _, name := range p.Processes {
		b = varint.AppendBytes(b, name)
	}
	b = varint.AppendUints(b, uint64(len(s.parties)))
	for _, party := range s.parties {
		b = varint.AppendBytes(varint.AppendUints(b, party.incarnation), party.shape)
	}
	return b
}

func readSlot(r *varint.Reader) *slot {
	shared := func() string { return unique.Make(r.Text()).Value() }
	p := &verdict.Predicate{Rule: shared(), ID: uint32(r.Uint()), Epsilon: time.Duration(r.Uint())}
	p.Processes = make([]string, r.Count())
	for i := range p.Processes {
		p.Processes[i] = shared()
	}
	s := emptySlot(p, r.Count())
	for i := range s.parties {
		s.parties[i] = party{r.Uint(), shared()}
	}
	return s
}

// skipSlot passes over what readSlot would read.
func skipSlot(r *varint.Reader) {
	_, _, _ = r.Bytes(), r.Uint(), r.Uint()
	for range r.Count() {
		r.Bytes()
	}
	for range r.Count() {
		_, _ = r.Uint(), r.Bytes()
	}
}

// table numbers the slots of the newest generation. Only expiry frees a number, and makes a new slice
// of slots. So a reader may keep the slice that it got with a block.
type table struct {
	// slots has nil for those that no kept verdict uses.
	slots []*slot
	// lastUsed is the ordinal of each slot's newest verdict.
	lastUsed []uint64
	// marked is the ordinal of the newest Mark, or a later one.
	marked uint64
	// aged is the newest ordinal at the last call of Age.
	aged uint64
	// sealedRules has the ordinal of each rule's newest verdict in the earlier generations, until that expires.
	sealedRules map[string]uint64
	// free lists the numbers of the nil slots in rising order, if the table recycles them.
	free     []int
	recycles bool
	current  usages
	// stored holds the number and form of every slot.
	stored  *spool.Blob
	encoded []byte
	counters
}

// use finds or makes the slot for a verdict.
func (t *table) use(v *verdict.Verdict, ordinal uint64) (u *usage, isNew bool) {
	u = t.current.find(v.ID)
	if isNew = u.slot == nil || !samePredicate(u.predicate, v.Predicate) || len(v.Intervals) > 0 && !u.slot.cites(v.Intervals); isNew {
		t.add(t.takeNumber(), newSlot(v))
		u = t.current.find(v.ID)
	}
	if u.predicate != v.Predicate {
		u.predicate = v.Predicate
	}
	if isNew || t.lastUsed[u.number] <= t.marked {
		u.slot.since.Store(ordinal)
	}
	t.lastUsed[u.number] = ordinal
	return u, isNew
}

// Foresee fetches what Append will need for some predicates, by their IDs.
func (l *Log) Foresee(ids []uint32) {
	t := &l.table
	for i, id := range ids {
		if i == 0 || id != ids[i-1] {
			prefetch.Object(&t.current.places[t.current.home(id)])
		}
	}
	for i, id := range ids {
		if i == 0 || id != ids[i-1] {
			u := t.current.find(id)
			prefetch.Lines(prefetch.Item(t.lastUsed, int(u.number)), prefetch.Of(u.slot), prefetch.Of(u.slot)+64, 0, 0, 0)
		}
	}
}

func (t *table) takeNumber() (number int) {
	if len(t.free) > 0 {
		number, t.free = t.free[0], t.free[1:]
		return number
	}
	t.slots, t.lastUsed = append(t.slots, nil), append(t.lastUsed, 0)
	return len(t.slots) - 1
}

// findFree cuts the nil slots off the end, and lists the others.
func (t *table) findFree() {
	if !t.recycles {
		return
	}
	n := len(t.slots)
	for n > 0 && t.slots[n-1] == nil {
		n--
	}
	t.slots, t.lastUsed, t.free = append([]*slot(nil), t.slots[:n]...), append([]uint64(nil), t.lastUsed[:n]...), nil
	for number, s := range t.slots {
		if s == nil {
			t.free = append(t.free, number)
		}
	}
}

func (t *table) add(number int, s *slot) {
	t.encoded = s.append(varint.AppendUints(t.encoded[:0], uint64(number)))
	t.stored.Add(t.encoded)
	t.set(number, s)
}

func (t *table) set(number int, s *slot) {
	if old := t.slots[number]; old != nil {
		t.current.find(old.predicate.ID).slot = nil
	}
	t.slots[number] = s
	t.current.put(usage{s.predicate, s, t.tally(s.predicate.Rule), s.predicate.ID, int32(number)})
}

// expire drops the slots that only verdicts up to that ordinal use.
func (t *table) expire(ordinal uint64) {
	maps.DeleteFunc(t.sealedRules, func(_ string, last uint64) bool { return last <= ordinal })
	kept, dead := slices.Clone(t.slots), false
	for number, s := range kept {
		if s != nil && t.lastUsed[number] <= ordinal {
			kept[number], dead = nil, true
		}
	}
	if dead {
		t.restart(kept, t.lastUsed)
	}
}

// restart replaces all the slots.
func (t *table) restart(slots []*slot, lastUsed []uint64) {
	t.slots, t.lastUsed, t.current = make([]*slot, len(slots)), lastUsed, newUsages()
	t.stored.Reset()
	for number, s := range slots {
		if s != nil {
			t.add(number, s)
		}
	}
	t.findFree()
}

func (t *table) append(b []byte, last uint64) []byte {
	b = varint.AppendUints(b, uint64(len(t.slots)))
	for _, ordinal := range t.lastUsed {
		b = varint.AppendUints(b, last-ordinal)
	}
	return t.stored.Checkpoint(t.counters.append(b))
}

func (t *table) read(s *spool.Spool, r *varint.Reader, last uint64) (err error) {
	n := r.Count()
	t.slots, t.lastUsed, t.current = make([]*slot, n), make([]uint64, n), newUsages()
	for i := range n {
		t.lastUsed[i] = last - r.Uint()
	}
	t.counters.read(r)
	var stored []byte
	t.stored, stored, err = spool.OpenBlob(s, r)
	for slots := varint.NewReader(stored); slots.Len() > 0; {
		number, s := slots.Uint(), readSlot(&slots)
		if number >= uint64(n) || slots.Err() != nil {
			return varint.ErrMalformed
		}
		s.since.Store(last)
		t.set(int(number), s)
	}
	t.marked = last
	t.findFree()
	return err
}
