package replica

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// Worth says what it would cost to give up an entry.
type Worth byte

const (
	// Data is what a client has been told is saved.
	Data Worth = iota
	// Housekeeping is what the group writes by itself, such as the passing of time.
	Housekeeping
	// OldData is any entry of a release that kept no Lineage.
	OldData
)

// Lineage names a committed history, and outlasts its log. Backups that run again use the same terms and indexes
// again, so Raft cannot tell their history from the group's. The first proposal of each term can, since it names
// the run that proposed it. Two histories that have an index in the same epoch are the same up to there.
//
// A Lineage is never changed in place.
type Lineage struct {
	epochs []epoch
	// through is the last entry that it covers, and lastData the last that is not Housekeeping.
	through, lastData uint64
	excerpt           excerpt
}

// epoch is the proposals of one term.
type epoch struct {
	// first is 0 if the log had expired there before the history had a Lineage.
	term, first, last uint64
	// sum is the checksum of the first, and old says that it is OldData.
	sum uint32
	old bool
}

// Finding is what one history has of another's data.
type Finding byte

// A history is Unsure if it has not got that far, and may yet.
const (
	Unsure Finding = iota
	Lacks
	Holds
)

// Empty reports whether the history has no proposal, or is unknown.
func (l *Lineage) Empty() bool { return len(l.epochs) == 0 }

// Find says whether l has all the data of the other history, which may then be given up.
func (l *Lineage) Find(other *Lineage) Finding {
	switch {
	case l.shares(other, other.lastData):
		return Holds
	case other.lastData <= l.through || l.forked(other):
		return Lacks
	}
	return Unsure
}

// Extends reports whether the other history, with its housekeeping, is a prefix of l.
func (l *Lineage) Extends(other *Lineage) bool { return l.shares(other, other.head()) }

// forked reports whether neither history is a prefix of the other.
func (l *Lineage) forked(other *Lineage) bool {
	return !l.Empty() && !other.Empty() && (other.head() <= l.through && !l.Extends(other) || l.head() <= other.through && !other.Extends(l))
}

// head is the last proposal.
func (l *Lineage) head() uint64 { return l.epochAt(l.through).last }

// begunBy counts the epochs that begin at or before an index.
func (l *Lineage) begunBy(index uint64) int {
	return sort.Search(len(l.epochs), func(i int) bool { return l.epochs[i].first > index })
}

func (l *Lineage) epochAt(index uint64) epoch {
	if n := l.begunBy(index); n > 0 {
		return l.epochs[n-1]
	}
	return epoch{}
}

// shares reports whether l has the other history up to one of that one's proposals.
func (l *Lineage) shares(other *Lineage, index uint64) bool {
	own, theirs := l.epochAt(index), other.epochAt(index)
	switch {
	case index == 0:
		return true
	case own.first == 0 || theirs.first == 0:
		return own.old && theirs.old && index <= l.through && !l.belies(other) && !other.belies(l)
	}
	return own.first == theirs.first && own.sum == theirs.sum && index <= own.last
}

// since leaves out the epochs that cannot matter to a history whose last data is at an index.
func (l *Lineage) since(index uint64) Lineage {
	return Lineage{l.epochs[max(0, l.begunBy(min(index, l.lastData))-1):], l.through, l.lastData, l.excerpt}
}

// tracer extends lineages by a log. It reads only the ends of each term, and the housekeeping after the last data.
type tracer struct {
	log      *wal.Log
	appraise func([]byte) Worth
}

// extend returns the lineage as of a committed entry. After an error it is as of an earlier one.
func (t tracer) extend(l Lineage, to uint64) (Lineage, error) {
	for l.through < to {
		from := l.through + 1
		term, _ := t.log.Term(from) // If it is missing, so is the entry.
		next, err := t.extendInTerm(l, from, t.endOfTerm(term, from, to))
		if err != nil {
			return l, err
		}
		l = next
	}
	return l, nil
}

func (t tracer) endOfTerm(term, from, to uint64) uint64 {
	return from + uint64(sort.Search(int(to-from), func(i int) bool {
		next, ok := t.log.Term(from + 1 + uint64(i))
		return !ok || next != term
	}))
}

func (t tracer) extendInTerm(l Lineage, from, to uint64) (Lineage, error) {
	l.through = to
	first, err := t.firstProposal(from, to)
	if err != nil || first.Index == 0 {
		return l, err
	}
	l.epochs = slices.Clone(l.epochs)
	if l.Empty() || l.epochs[len(l.epochs)-1].term != first.Term {
		l.epochs = append(l.epochs, epoch{first.Term, first.Index, 0, sumOf(first), t.appraise(first.Data) == OldData})
	}
	current := &l.epochs[len(l.epochs)-1]
	for index := to; index >= first.Index && index > l.lastData; index-- {
		e, err := t.firstProposal(index, index)
		if err != nil {
			return l, err
		}
		current.last = max(current.last, e.Index)
		if e.Index != 0 && t.appraise(e.Data) != Housekeeping {
			l.lastData = index
		}
	}
	return l, nil
}

// firstProposal is zero if the range has only Raft's own entries, which look alike in any history.
func (t tracer) firstProposal(from, to uint64) (wal.Entry, error) {
	for index := from; index <= to; index++ {
		entries, err := t.log.Entries(index, index+1, 0)
		if err != nil {
			return wal.Entry{}, err
		}
		if e := entries[0]; isProposal(e) {
			return e, nil
		}
	}
	return wal.Entry{}, nil
}

// lineageOf returns a checkpoint's. An earlier release's gets its first from what is left of the log.
func (t tracer) lineageOf(m manifest) (Lineage, error) {
	if m.lineage.through == m.Index {
		return m.lineage, nil
	}
	var expired Lineage
	if first, _ := t.log.Bounds(); first > 1 {
		last := min(first-1, m.Index)
		term, _ := t.log.Term(last)
		expired = Lineage{epochs: []epoch{{term: term, last: last, old: true}}, through: last, lastData: last}
	}
	return t.extend(expired, m.Index)
}

func (l *Lineage) append(b []byte) []byte {
	b = varint.AppendUints(b, l.through, l.lastData, uint64(len(l.epochs)))
	for _, e := range l.epochs {
		b = append(varint.AppendUints(b, e.term, e.first, e.last-e.first, uint64(e.sum)), varint.Bit(e.old, 1))
	}
	return b
}

func readLineage(r *varint.Reader) Lineage {
	l := Lineage{through: r.Uint(), lastData: r.Uint()}
	for range r.Count() {
		term, first := r.Uint(), r.Uint()
		l.epochs = append(l.epochs, epoch{term, first, first + r.Uint(), uint32(r.Uint()), r.Byte() != 0})
	}
	return l
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l *Lineage) MarshalBinary() ([]byte, error) { return l.appendWithExcerpt(nil), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *Lineage) UnmarshalBinary(b []byte) error {
	r := varint.NewReader(b)
	*l = readLineageWithExcerpt(&r)
	return r.Err()
}
