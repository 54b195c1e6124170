package verdictlog

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The spans of a group's quiet pairs are one block, which takes a range of ordinals.
// A reader that wants them works out each from its ordinal. The others pass over the range.

// groupMark begins such a block. It is no base time, which is written in its shortest form.
var groupMark = []byte{0x80, 0}

// These share a varint.
const (
	groupAllBut = 1 << iota
	groupWhole
	// groupDoubt is the first of a flag for each of verdict.TroubleReasons.
	groupDoubt
)

// So do these, for each member.
const (
	memberGoesOn = 1 << iota
	memberDoubted
	memberReturned
	memberTroubles
	memberReported
)

// clearKind is that of their spans, unless a member has a trouble or leaves in doubt.
const clearKind kind = 0

// spansAtOnce is how many of them one Read looks at.
const spansAtOnce = 4096

// AppendGroup adds the spans of quiet pairs, and publishes them. They count as one clear verdict.
func (l *Log) AppendGroup(g *verdict.GroupClear) {
	l.body = appendGroup(varint.AppendUints(append(l.body[:0], groupMark...), g.Len()), g)
	l.appendGroupBlock(bytes.Clone(l.body))
}

// groupHead reads what follows the groupMark.
func groupHead(b []byte) (count uint64, rule string) {
	r := varint.NewReader(b)
	return r.Uint(), r.Text()
}

// groupKinds returns those that the spans of a block may have.
func groupKinds(block []byte) kindSet {
	r := varint.NewReader(block[len(groupMark):])
	_, _, _, flags := r.Uint(), r.Text(), r.Uint(), r.Uint()
	kinds := kindSet(1 << clearKind)
	for i, reason := range verdict.TroubleReasons {
		if flags&(groupDoubt<<i) != 0 {
			kinds |= 1 << kindOf(&verdict.Verdict{Status: verdict.Uncertain, Reason: reason})
		}
	}
	return kinds
}

func (l *Log) appendGroupBlock(data []byte) {
	l.seal()
	count, rule := groupHead(data[len(groupMark):])
	b, held := block{first: l.open.first, data: data}, groupKinds(data)
	ref := l.spool.Append(b.data)
	counts := l.table.tally(rule)
	counts.of[clearKind].Add(1)
	counts.bytes.Add(int64(len(data)))
	l.appendedSum = varint.Sum(l.appendedSum, b.data)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.index.Add(l.spool, b.first, ref)
	l.sum, l.tail[len(l.tail)-1] = l.appendedSum, b
	l.head.ordinal += count
	l.startBlock()
	l.sleepers = slices.DeleteFunc(l.sleepers, func(r *Reader) bool {
		switch {
		case r.awaited != 0 || r.skipped.ordinal >= l.head.ordinal:
		case r.kinds&held != 0:
			return r.notice(b.first)
		default:
			r.skipped = l.head
		}
		return false
	})
}

// MarshalGroup returns the form that UnmarshalGroup reads.
func MarshalGroup(g *verdict.GroupClear) []byte { return appendGroup(nil, g) }

// UnmarshalGroup reads what MarshalGroup wrote.
func UnmarshalGroup(b []byte) (*verdict.GroupClear, error) {
	return readGroup(new(varint.NewReader(b)))
}

func appendGroup(b []byte, g *verdict.GroupClear) []byte {
	flags := varint.Bit(g.AllBut, groupAllBut) | varint.Bit(g.Whole, groupWhole)
	for i, reason := range verdict.TroubleReasons {
		flags |= varint.Bit(g.Doubts(reason), groupDoubt<<i)
	}
	b = varint.AppendUints(varint.AppendBytes(b, g.Rule), uint64(g.Epsilon), uint64(flags), uint64(g.Places))
	for _, owned := range g.Owned {
		b = append(b, varint.Bit(owned, 1))
	}
	b = varint.AppendUints(b, uint64(len(g.Members)))
	var like verdict.Member
	for _, m := range g.Members {
		is := varint.Bit(m.GoesOn, memberGoesOn) | varint.Bit(m.Doubted, memberDoubted) | varint.Bit(len(m.Earlier) > 0, memberReturned) |
			varint.Bit(len(m.Troubles) > 0, memberTroubles) | varint.Bit(m.ReportedFor != 0, memberReported)
		b = varint.AppendUints(varint.AppendBytes(b, m.Name), uint64(m.Rank), uint64(is), uint64(m.Place), m.Reference^like.Reference)
		b = varint.AppendInts(b, m.From-like.From, m.To-m.From, m.Since-like.Since, m.MeasuredFrom-like.MeasuredFrom, m.End-like.End, m.Settled-m.End)
		if m.Doubted {
			b = varint.AppendInts(b, m.End-m.DoubtFrom)
		}
		if len(m.Earlier) > 0 {
			b = appendEarlier(b, &m)
		}
		if len(m.Troubles) > 0 {
			b = appendTroubles(b, &m)
		}
		if m.ReportedFor != 0 {
			b = varint.AppendInts(b, m.ReportedFor-like.ReportedFor)
		}
		like = m
	}
	b = varint.AppendUints(b, uint64(len(g.Pairs)))
	var last [2]int32
	for _, two := range g.Pairs {
		b = binary.AppendVarint(binary.AppendVarint(b, int64(two[0]-last[0])), int64(two[1]-last[1]))
		last = two
	}
	return b
}

func readGroup(r *varint.Reader) (*verdict.GroupClear, error) {
	g := &verdict.GroupClear{Rule: r.Text(), Epsilon: time.Duration(r.Uint())}
	flags := r.Uint()
	g.AllBut, g.Whole, g.Places = flags&groupAllBut != 0, flags&groupWhole != 0, r.Count()
	for _, owned := range r.Take(uint64(g.Places) * uint64(g.Places)) {
		g.Owned = append(g.Owned, owned != 0)
	}
	g.Members = make([]verdict.Member, r.Count())
	var like verdict.Member
	for i := range g.Members {
		m, is := verdict.Member{Name: r.Text(), Rank: int32(r.Uint())}, r.Uint()
		m.GoesOn, m.Doubted, m.Place, m.Reference = is&memberGoesOn != 0, is&memberDoubted != 0, int32(r.Uint()), r.Uint()^like.Reference
		m.From = like.From + r.Int()
		m.To, m.Since, m.MeasuredFrom, m.End = m.From+r.Int(), like.Since+r.Int(), like.MeasuredFrom+r.Int(), like.End+r.Int()
		m.Settled = m.End + r.Int()
		if m.Doubted {
			m.DoubtFrom = m.End - r.Int()
		}
		if is&memberReturned != 0 {
			readEarlier(r, &m)
		}
		if is&memberTroubles != 0 {
			readTroubles(r, &m)
		}
		if is&memberReported != 0 {
			m.ReportedFor = like.ReportedFor + r.Int()
		}
		if m.Place < 0 || int(m.Place) >= g.Places {
			r.Fail()
		}
		g.Members[i], like = m, m
	}
	g.Pairs = make([][2]int32, r.Count())
	var last [2]int32
	for i := range g.Pairs {
		last = [2]int32{last[0] + int32(r.Int()), last[1] + int32(r.Int())}
		if g.Pairs[i] = last; min(last[0], last[1]) < 0 || int(max(last[0], last[1])) >= len(g.Members) {
			r.Fail()
		}
	}
	return g, r.Err()
}

func appendEarlier(b []byte, m *verdict.Member) []byte {
	b = varint.AppendUints(b, uint64(len(m.Earlier)))
	for _, s := range m.Earlier {
		b = varint.AppendUints(b, uint64(varint.Bit(s.GoesOn, memberGoesOn)|varint.Bit(s.Doubted, memberDoubted)))
		b = varint.AppendInts(b, m.Since-s.End, s.End-s.Since, s.Settled-s.End)
		if s.Doubted {
			b = varint.AppendInts(b, s.End-s.DoubtFrom)
		}
	}
	return b
}

func readEarlier(r *varint.Reader, m *verdict.Member) {
	m.Earlier = make([]verdict.Stint, r.Count())
	for i := range m.Earlier {
		is, s := r.Uint(), &m.Earlier[i]
		s.GoesOn, s.Doubted, s.End = is&memberGoesOn != 0, is&memberDoubted != 0, m.Since-r.Int()
		s.Since, s.Settled = s.End-r.Int(), s.End+r.Int()
		if s.Doubted {
			s.DoubtFrom = s.End - r.Int()
		}
	}
}

func appendTroubles(b []byte, m *verdict.Member) []byte {
	b = varint.AppendUints(b, uint64(len(m.Troubles)))
	for _, t := range m.Troubles {
		b = varint.AppendBytes(varint.AppendInts(b, t.Lo-m.From, t.Hi-t.Lo, int64(t.Reason), int64(varint.Bit(t.Apart, 1))), t.Message)
	}
	return b
}

func readTroubles(r *varint.Reader, m *verdict.Member) {
	m.Troubles = make([]verdict.Trouble, r.Count())
	for i := range m.Troubles {
		from := m.From + r.Int()
		m.Troubles[i] = verdict.Trouble{Range: event.Range{Lo: from, Hi: from + r.Int()}, Reason: verdict.Reason(r.Int()), Apart: r.Int() != 0, Message: r.Text()}
		if !slices.Contains(verdict.TroubleReasons[:], m.Troubles[i].Reason) {
			r.Fail()
		}
	}
}

// openGroup is the block of quiet pairs that a reader is in.
type openGroup struct {
	*verdict.GroupClear
	verdict.Selection
	block block
}

func (r *Reader) accepts(v *verdict.Verdict) bool {
	return r.kinds&(1<<kindOf(v)) != 0 && (r.filter == nil || r.filter.Predicate(v.Predicate))
}

// scanGroup is scan for a block of quiet pairs.
func (r *Reader) scanGroup(b block, emit func(*verdict.Verdict)) error {
	in := varint.NewReader(b.data[len(groupMark):])
	end := position{ordinal: b.first + in.Uint() - 1}
	if r.passedGroup == 0 {
		r.passedGroup = b.first
	}
	if r.kinds&groupKinds(b.data) == 0 || r.skipsGroups {
		r.at = end
		return in.Err()
	}
	if r.group == nil {
		g, err := readGroup(&in)
		if err != nil {
			return err
		}
		r.group = &openGroup{g, g.Select(r.accepts), b}
	}
	looked := 0
	for number, v := range r.group.Spans(r.at.ordinal+1-b.first, r.group.Selection.Wanted) {
		wanted := r.group.Shows(v)
		if r.stopped = wanted && b.first+number > r.limit; r.stopped {
			return nil
		}
		if r.at = (position{ordinal: b.first + number}); wanted {
			emit(v)
		}
		if looked++; looked == spansAtOnce && r.at != end {
			return nil
		}
	}
	r.at, r.group = end, nil
	return nil
}
