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
	body []byte
}

// kind may be past the end of kinds, if the record is malformed.
func (rec record) kind() kind {
	if rec.head&headEstimated != 0 {
		return firstEstimated + kind(rec.head&headKind&^headMargins)
	}
	return kind(rec.head & headKind)
}

// appendRecord writes a verdict of kind k, which uses the slot with that number.
func appendRecord(b []byte, v *verdict.Verdict, k kind, number int, s *slot, base int64) []byte {
	head := byte(k&headKind) | varint.Bit(k >= firstEstimated, headEstimated) | varint.Bit(hasMargins(v, k), headMargins) |
		varint.Bit(v.Measured, headMeasured) | varint.Bit(v.Folded || v.Ended, headFolded) |
		varint.Bit(v.To != 0, headTo) | varint.Bit(hasMessage(v), headMessage)
	// One byte nearly always holds the body's length.
	b = append(varint.Put(append(b, head), uint64(number)), 0)
	start := len(b)
	b = appendBody(b, v, k, s, base)
	if size := len(b) - start; size > math.MaxInt8 {
		return slices.Replace(b, start-1, start, binary.AppendUvarint(nil, uint64(size))...)
	}
	b[start-1] = byte(len(b) - start)
	return b
}

func hasMessage(v *verdict.Verdict) bool { return v.Message != "" || hiddenTimes(v) != event.Range{} }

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

func appendBody(b []byte, v *verdict.Verdict, k kind, s *slot, base int64) []byte {
	b = varint.PutInt(b, v.From-base)
	if v.To != 0 {
		b = varint.PutInt(b, v.To-v.From)
	}
	if times := hiddenTimes(v); times != (event.Range{}) {
		b = appendHiddenTimes(varint.AppendBytes(b, ""), v, times)
	}
	if hasMessage(v) {
		b = varint.AppendBytes(b, v.Message)
	}
	if k >= firstEstimated {
		b = varint.PutInt(b, v.Overlap)
	}
	if hasMargins(v, k) {
		g := &v.Margins.Grains
		b = varint.PutInt(varint.PutInt(varint.PutInt(b, int64(g[0])), int64(g[1])), int64(g[2]))
		b = varint.PutInt(b, int64(g[3])<<1|int64(varint.Bit(v.Margins.Whole, 1)))
	}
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
		b = varint.Put(binary.AppendUvarint(b, uint64(len(in.State.Values))<<intervalBits|uint64(flags)), in.Seq)
		b = varint.PutInt(append(b, in.State.Values...), in.Start-v.From)
		if !in.Open {
			b = varint.PutInt(b, in.End-in.Start)
		}
		if flags&intervalShape != 0 {
			b = varint.AppendBytes(b, in.State.Shape)
		}
	}
	return b
}

func readRecord(r *varint.Reader) record { return record{r.Byte(), r.Uint(), r.Bytes()} }

// citesSome looks ahead at a record's intervals, and reports whether they leave out any process.
func citesSome(r varint.Reader) bool { return r.Uint() == ownerFollows }

// decode fills v, reusing its intervals. The states share the record's memory.
func (rec record) decode(v *verdict.Verdict, s *slot, base int64) error {
	return rec.decodeSome(v, s, base, false)
}

// decodeSome is decode, but if brief it gives no intervals beside an estimate, unless they are of one process of two.
func (rec record) decodeSome(v *verdict.Verdict, s *slot, base int64, brief bool) error {
	if int(rec.kind()) >= len(kinds) {
		return varint.ErrMalformed
	}
	r, k := varint.NewReader(rec.body), kinds[rec.kind()]
	*v = verdict.Verdict{
		Predicate: s.predicate, Status: k.status, Proven: k.proven, Reason: k.reason, From: base + r.Int(),
		Measured: rec.head&headMeasured != 0, Intervals: v.Intervals[:0],
	}
	if rec.head&headFolded != 0 {
		v.Folded, v.Ended = k.status == verdict.Violated, k.status != verdict.Violated
	}
	if rec.head&headTo != 0 {
		v.To = v.From + r.Int()
	}
	if rec.head&headMessage != 0 {
		v.Message = r.Text()
		if v.Message == "" {
			readHiddenTimes(&r, v)
			v.Message = r.Text()
		}
	}
	if rec.head&headEstimated != 0 {
		v.Estimated, v.Overlap = true, r.Int()
	}
	if v.Estimated && rec.head&headMargins != 0 {
		g := [4]int64{r.Int(), r.Int(), r.Int(), r.Int()}
		v.Margins = verdict.Margins{Grains: [4]int32{int32(g[0]), int32(g[1]), int32(g[2]), int32(g[3] >> 1)}, Known: true, Whole: g[3]&1 != 0}
	}
	if ahead := r; ahead.Uint() == reportedMark {
		v.Reported, r = true, ahead
	}
	if ahead := r; ahead.Uint() == totalFollows {
		v.Total = math.Float64frombits(ahead.Uint())
		r = ahead
	}
	if brief && v.Estimated && (len(v.Processes) != 2 || !citesSome(r)) {
		return r.Err()
	}
	for i := 0; r.Len() > 0; i++ {
		if i >= len(s.parties) || i >= len(v.Processes) {
			return varint.ErrMalformed
		}
		flags, owner := r.Uint(), event.Stream{Process: v.Processes[i], Incarnation: s.parties[i].incarnation}
		if flags == ownerFollows {
			process := r.Uint()
			if process >= uint64(len(v.Processes)) {
				return varint.ErrMalformed
			}
			owner, flags = event.Stream{Process: v.Processes[process], Incarnation: r.Uint()}, r.Uint()
		}
		in := verdict.Interval{
			Stream: owner,
			Seq:    r.Uint(),
			State:  event.State{Shape: s.parties[i].shape, Values: r.Take(flags >> intervalBits)},
			Start:  v.From + r.Int(),
			Open:   flags&intervalOpen != 0,
		}
		if !in.Open {
			in.End = in.Start + r.Int()
		}
		if flags&intervalShape != 0 {
			in.State.Shape = r.Text()
		}
		v.Intervals = append(v.Intervals, in)
	}
	return r.Err()
}
