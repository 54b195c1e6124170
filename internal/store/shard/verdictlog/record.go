package verdictlog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// kind indexes kinds: it is a status, with its certainty and estimate, or its reason.
type kind uint8

var kinds = [...]struct {
	status verdict.Status
	proven bool
	reason verdict.Reason
	// likelihood is what follows from the rest, and from the sign of the estimate if there is one.
	likelihood verdict.Likelihood
}{
	{status: verdict.Clear},
	{status: verdict.Violated},
	{status: verdict.Violated, proven: true, likelihood: verdict.Likely},
	{status: verdict.Uncertain},
	{status: verdict.Uncertain, reason: verdict.Skew},
	{status: verdict.Uncertain, reason: verdict.Gap},
	{status: verdict.Uncertain, reason: verdict.Error},
	{status: verdict.Uncertain, reason: verdict.Relay},
	firstEstimated: {status: verdict.Violated, likelihood: verdict.Unlikely},
	{status: verdict.Violated, likelihood: verdict.Likely},
	{status: verdict.Violated, proven: true, likelihood: verdict.Likely},
}

// The kinds from firstEstimated on have an estimate.
const firstEstimated = 8

// kindSet has a bit for each kind.
type kindSet uint16

func kindOf(v *verdict.Verdict) kind {
	switch {
	case v.Status == verdict.Clear:
		return 0
	case v.Status == verdict.Uncertain:
		return 3 + kind(v.Reason)
	case v.Estimated:
		return firstEstimated + kind(varint.Bit(v.Likelihood() == verdict.Likely, 1)+varint.Bit(v.Proven, 1))
	}
	return 1 + kind(varint.Bit(v.Proven, 1))
}

// A record is a head byte, the slot's number, and a body with its length, so
// that a filter can skip it unread. It rests on no other record. The body holds
// From against a base time, the parts that the head names, and then intervals
// up to its end.
const (
	headKind     = 7
	headMeasured = 1 << 3
	// headFolded belongs to violations. On a span it says that the predicate ended.
	headFolded = 1 << 4
	headTo     = 1 << 5
	// headMessage says that a message follows. An empty one comes before hiddenTimes, and then the real one.
	headMessage = 1 << 6
	// headEstimated adds firstEstimated to the kind.
	headEstimated = 1 << 7
	// headMargins is a bit that those kinds leave free. It says that margins follow the estimate.
	headMargins = 1 << 2
)

// These share a varint with the length of an interval's values.
const (
	intervalOpen = 1 << iota
	intervalShape
	intervalBits = iota
)

// ownerFollows takes the place of that varint, before each interval of a verdict that cites only some of its processes.
// The process's index and incarnation come next. No state's values are that long.
const ownerFollows = 1<<35 - 1

// totalFollows comes before the intervals of a sum, and then its total. Each of those intervals has its owner.
const totalFollows = ownerFollows - 1

// reportedMark comes before the total and the intervals of a verdict that is Reported, since the head has no bit left.
const reportedMark = totalFollows - 1

type record struct {
	head byte
	slot uint64
	// rest begins with the body, of so many bytes. A varint is read sooner if there are other bytes after it.
	rest []byte
	size int
}

// kind may be past the end of kinds, if the record is malformed.
func (rec *record) kind() kind {
	if rec.head&headEstimated != 0 {
		return firstEstimated + kind(rec.head&headKind&^headMargins)
	}
	return kind(rec.head & headKind)
}

// appendRecord writes a verdict of kind k, which uses the slot with that number.
func appendRecord(b []byte, v *verdict.Verdict, k kind, number int, s *slot, base int64) []byte {
	head := byte(k&headKind) | varint.Bit(k >= firstEstimated, headEstimated) | varint.Bit(hasMargins(v, k), headMargins) |
		varint.Bit(v.Measured, headMeasured) | varint.Bit(v.Folded || v.Ended, headFolded) |
		varint.Bit(v.To != 0, headTo) | varint.Bit(v.Message != "" || hiddenTimes(v) != event.Range{}, headMessage)
	// One byte nearly always holds the body's length.
	if b = append(b, head); number < 1<<14 {
		long := min(number>>7, 1)
		b = append(b, byte(number&0x7f|long<<7), byte(number>>7), 0)[:len(b)+2+long]
	} else {
		b = append(varint.Put(b, uint64(number)), 0)
	}
	start := len(b)
	b = appendBody(b, v, head, s, base)
	if size := len(b) - start; size > math.MaxInt8 {
		return slices.Replace(b, start-1, start, binary.AppendUvarint(nil, uint64(size))...)
	}
	b[start-1] = byte(len(b) - start)
	return b
}

// hiddenTimes returns Until and Since, or else Held. Those two make a range that is the wrong way round, which Held never is.
func hiddenTimes(v *verdict.Verdict) event.Range {
	if v.Since|v.Until == 0 {
		return v.Held
	}
	if times := (event.Range{Lo: max(v.Until, v.From), Hi: min(cmp.Or(v.Since, v.From), v.From)}); times.Lo > times.Hi {
		return times
	}
	return v.Held
}

// appendHiddenTimes lets Held follow Until and Since.
func appendHiddenTimes(b []byte, v *verdict.Verdict, times event.Range) []byte {
	switch b = varint.AppendInts(b, times.Lo-v.From, times.Hi-v.From); {
	case times.Lo <= times.Hi:
		return b
	case v.Held == event.Range{}:
		return append(b, 0)
	}
	return varint.AppendInts(append(b, 1), v.Held.Lo-v.From, v.Held.Hi-v.From)
}

func readHiddenTimes(r *varint.Reader, v *verdict.Verdict) {
	times := event.Range{Lo: v.From + r.Int(), Hi: v.From + r.Int()}
	if times.Lo <= times.Hi {
		v.Held = times
		return
	}
	if times.Lo > v.From {
		v.Until = times.Lo
	}
	if times.Hi < v.From {
		v.Since = times.Hi
	}
	if r.Byte() != 0 {
		v.Held = event.Range{Lo: v.From + r.Int(), Hi: v.From + r.Int()}
	}
}

func hasMargins(v *verdict.Verdict, k kind) bool {
	return k >= firstEstimated && v.Margins.Known
}

// numbersIn counts those of a body's times, and of its estimate.
func numbersIn(head byte) (times, estimate int) {
	margins := head&(headEstimated|headMargins) == headEstimated|headMargins
	return 1 + int(varint.Bit(head&headTo != 0, 1)), int(varint.Bit(head&headEstimated != 0, 1) + varint.Bit(margins, 4))
}

func appendBody(b []byte, v *verdict.Verdict, head byte, s *slot, base int64) []byte {
	var numbers [7]uint64
	times, estimated := numbersIn(head)
	numbers[0], numbers[1] = varint.Zigzag(v.From-base), varint.Zigzag(v.To-v.From)
	if e, g := (*[5]uint64)(numbers[times:]), &v.Margins.Grains; estimated > 0 {
		e[0], e[1], e[2], e[3] = varint.Zigzag(v.Overlap), varint.Zigzag(int64(g[0])), varint.Zigzag(int64(g[1])), varint.Zigzag(int64(g[2]))
		e[4] = varint.Zigzag(int64(g[3])<<1 | int64(varint.Bit(v.Margins.Whole, 1)))
	}
	rest := numbers[:times+estimated]
	if head&headMessage != 0 {
		b, rest = varint.Put(b, rest[:times]...), rest[times:]
		if hidden := hiddenTimes(v); hidden != (event.Range{}) {
			b = appendHiddenTimes(varint.AppendBytes(b, ""), v, hidden)
		}
		b = varint.AppendBytes(b, v.Message)
	}
	b = varint.Put(b, rest...)
	if v.Reported {
		b = varint.AppendUints(b, reportedMark)
	}
	some, process := len(v.Intervals) < len(v.Processes), 0
	if v.Total != 0 {
		some, b = true, varint.AppendUints(b, totalFollows, math.Float64bits(v.Total))
	}
	for i := range v.Intervals {
		in := &v.Intervals[i]
		if v.Total != 0 {
			// A sum's intervals are not in the order of the processes.
			process = 0
		}
		if some {
			process += slices.Index(v.Processes[process:], in.Process)
			b = varint.AppendUints(b, ownerFollows, uint64(process), in.Incarnation)
		}
		flags := varint.Bit(in.Open, intervalOpen) | varint.Bit(in.State.Shape != s.parties[i].shape, intervalShape)
		b = append(varint.Put(b, uint64(len(in.State.Values))<<intervalBits|uint64(flags), in.Seq), in.State.Values...)
		ends := [2]uint64{varint.Zigzag(in.Start - v.From), varint.Zigzag(in.End - in.Start)}
		b = varint.Put(b, ends[:2-varint.Bit(in.Open, 1)]...)
		if flags&intervalShape != 0 {
			b = varint.AppendBytes(b, in.State.Shape)
		}
	}
	return b
}

func (rec *record) read(r *varint.Reader) {
	if b := r.Rest(); len(b) >= 4 {
		// Nearly always the slot takes one or two bytes, and the length one.
		long := int(b[1] >> 7)
		if size := int(b[2+long]); b[1]&b[2]|b[2+long] < 0x80 && 3+long+size <= len(b) {
			r.Take(uint64(3 + long + size))
			rec.head, rec.slot, rec.rest, rec.size = b[0], uint64(b[1]&0x7f)|uint64(int(b[2])&-long)<<7, b[3+long:], size
			return
		}
	}
	rec.head, rec.slot, rec.size = r.Byte(), r.Uint(), r.Count()
	rec.rest = r.Rest()
	r.Take(uint64(rec.size))
}

// follows looks ahead for one of the marks that take the place of an interval's flags, short of the bytes beyond a body.
func follows(r *varint.Reader, beyond int, mark uint64) bool {
	ahead := *r
	return ahead.Uint() == mark && ahead.Len() >= beyond
}

// decode fills v, reusing its intervals. The states share the record's memory.
func (rec *record) decode(v *verdict.Verdict, s *slot, base int64) error {
	return rec.decodeSome(v, s, base, false)
}

// decodeSome is decode, but if brief it gives no intervals beside an estimate, unless they are of one process of two.
func (rec *record) decodeSome(v *verdict.Verdict, s *slot, base int64, brief bool) error {
	k := rec.kind()
	if int(k) >= len(kinds) {
		return varint.ErrMalformed
	}
	r, beyond, intervals := varint.NewReader(rec.rest), len(rec.rest)-rec.size, v.Intervals[:0]
	*v = verdict.Verdict{}
	v.Predicate, v.Status, v.Proven, v.Reason = s.predicate, kinds[k].status, kinds[k].proven, kinds[k].reason
	var numbers [7]uint64
	times, estimated := numbersIn(rec.head)
	hasMessage := rec.head&headMessage != 0
	if hasMessage {
		r.Uints(numbers[:times])
	} else {
		r.Uints(numbers[:times+estimated])
	}
	v.From, v.Measured, v.Intervals = base+varint.Unzigzag(numbers[0]), rec.head&headMeasured != 0, intervals
	if rec.head&headFolded != 0 {
		v.Folded, v.Ended = v.Status == verdict.Violated, v.Status != verdict.Violated
	}
	if rec.head&headTo != 0 {
		v.To = v.From + varint.Unzigzag(numbers[1])
	}
	if hasMessage {
		if v.Message = r.Text(); v.Message == "" {
			readHiddenTimes(&r, v)
			v.Message = r.Text()
		}
		r.Uints(numbers[times:][:estimated])
	}
	if e, m := (*[5]uint64)(numbers[times:]), &v.Margins; estimated > 0 {
		v.Estimated, v.Overlap = true, varint.Unzigzag(e[0])
		m.Grains[0], m.Grains[1], m.Grains[2] = int32(varint.Unzigzag(e[1])), int32(varint.Unzigzag(e[2])), int32(varint.Unzigzag(e[3]))
		last := varint.Unzigzag(e[4])
		m.Grains[3], m.Known, m.Whole = int32(last>>1), estimated > 1, last&1 != 0
	}
	citesSome := false
	// Flags seldom take more than a byte, and marks always do.
	if r.Len() > beyond && r.Rest()[0] >= 0x80 {
		if v.Reported = follows(&r, beyond, reportedMark); v.Reported {
			r.Uint()
		}
		if follows(&r, beyond, totalFollows) {
			r.Uint()
			v.Total = math.Float64frombits(r.Uint())
		}
		citesSome = follows(&r, beyond, ownerFollows)
	}
	if !brief || !v.Estimated || citesSome && len(v.Processes) == 2 {
		for r.Len() > beyond {
			readInterval(&r, v, s)
		}
	}
	if r.Len() < beyond {
		r.Fail()
	}
	return r.Err()
}

// readInterval adds one to v.
func readInterval(r *varint.Reader, v *verdict.Verdict, s *slot) {
	i := len(v.Intervals)
	if i >= len(s.parties) || i >= len(v.Processes) {
		r.Fail()
		return
	}
	v.Intervals = slices.Grow(v.Intervals, 1)[:i+1]
	in, flags := &v.Intervals[i], r.Uint()
	in.Process, in.Incarnation, in.State.Shape = v.Processes[i], s.parties[i].incarnation, s.parties[i].shape
	if flags == ownerFollows {
		process := r.Uint()
		if process >= uint64(len(v.Processes)) {
			r.Fail()
			return
		}
		in.Process, in.Incarnation, flags = v.Processes[process], r.Uint(), r.Uint()
	}
	in.Seq, in.State.Values = r.Uint(), r.Take(flags>>intervalBits)
	if in.Start, in.End, in.Open = v.From+r.Int(), 0, flags&intervalOpen != 0; !in.Open {
		in.End = in.Start + r.Int()
	}
	if flags&intervalShape != 0 {
		in.State.Shape = r.Text()
	}
}
