package entry

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// searchTemplates is how many of the newest templates a frame may rest on.
const searchTemplates = 8

// Builder writes entries. Call Start, add any items, and take Bytes. It copies
// what it is given. The zero value is ready.
type Builder struct {
	b         []byte
	templates []Template
	residue   residue
}

// Start begins a new entry.
func (b *Builder) Start(id ID) {
	*b = Builder{b: varint.AppendUints(append(b.b[:0], Version), id.Origin, id.Number), templates: b.templates[:0]}
}

// StartCopies begins an entry of frames that another shard has saved.
func (b *Builder) StartCopies(id ID) {
	b.Start(id)
	b.b = append(b.b, tagCopies)
}

// Bytes returns the entry so far in new memory, since the log keeps it.
func (b *Builder) Bytes() []byte { return slices.Clone(b.b) }

// Len is the size of the entry so far.
func (b *Builder) Len() int { return len(b.b) }

// Frame adds a frame. The handle is the stream's, or 0 to spell the stream out.
// A memo that is not nil marks the start of a chunk copied from another shard.
func (b *Builder) Frame(f *event.Frame, handle Handle, memo []byte) {
	var t *Template
	if f.Measured != (event.Measurement{}) {
		t = b.template(&f.Measured)
	}
	if f.Asked != 0 {
		b.b = varint.AppendUints(append(b.b, tagAsked), f.Asked)
	}
	start := len(b.b)
	flags := varint.Bit(f.Key, flagKey) | varint.Bit(handle == 0, flagNamed) | varint.Bit(memo != nil, flagMemo)
	b.b = append(b.b, 0)
	out := b.b
	if handle == 0 {
		out = varint.AppendUints(varint.AppendBytes(out, f.Process), f.Incarnation)
	} else {
		out = varint.AppendUints(out, uint64(handle))
	}
	out = varint.AppendUints(out, f.Seq, uint64(f.Count))
	if t != nil {
		var more byte
		out, more = t.appendMeasurement(out, f)
		flags |= more
	}
	if memo != nil {
		out = varint.AppendBytes(out, memo)
	}
	out[start] = flags
	b.b = varint.AppendBytes(out, f.Body)
}

// template returns one that suits m, writing it if need be. A residue seen twice
// running is taken to be the new normal, and gets a template of its own.
func (b *Builder) template(m *event.Measurement) *Template {
	recent := b.templates[max(0, len(b.templates)-searchTemplates):]
	for i := range slices.Backward(recent) {
		if t := &recent[i]; t.suits(m) {
			_, rest := t.diff(m)
			settled := rest != residue{} && rest == b.residue
			if b.residue = rest; settled {
				break
			}
			return t
		}
	}
	b.templates = append(b.templates, Template{len(b.b), *m})
	t := &b.templates[len(b.templates)-1]
	t.N = min(max(t.N, 0), event.MaxBounds)
	b.b = t.append(b.b)
	return t
}

// Tick adds a tick.
func (b *Builder) Tick(t Tick) {
	if t.Spare|t.Ceiling|t.Undelivered != 0 {
		b.b = varint.AppendUints(append(b.b, tagRoom), t.Spare, t.Ceiling, t.Undelivered)
	}
	if t.Loan > 0 {
		b.b = varint.AppendUints(append(b.b, tagLoan), t.Loan)
	}
	if t.Due > 0 {
		b.b = varint.AppendUints(append(b.b, tagDue), t.Due)
	}
	if t.Uncopied > 0 {
		b.b = varint.AppendUints(append(b.b, tagUncopied), uint64(t.Uncopied))
	}
	if t.RetainTotals > 0 {
		b.b = varint.AppendUints(append(b.b, tagTotals), uint64(t.RetainTotals))
	}
	if t.Restored != 0 {
		b.b = varint.AppendUints(append(b.b, tagRestored), t.Restored)
	}
	if t.Time != 0 {
		b.b = varint.AppendInts(append(b.b, tagTime), t.Time)
	}
	b.b = varint.AppendUints(append(b.b, tagTick), uint64(t.Elapsed), uint64(t.Retain), t.Disk)
}

// Stall adds a stall.
func (b *Builder) Stall(s Stall) { b.b = varint.AppendUints(append(b.b, tagStall), uint64(s)) }

// Steps adds extra steps.
func (b *Builder) Steps(n Steps) { b.b = varint.AppendUints(append(b.b, tagSteps), uint64(n)) }

// Rules adds a version of the rules. Large ones are compressed, to fit in an entry.
// Only that form has an end of its own, and so has room for Outgoing.
func (b *Builder) Rules(r Rules) {
	switch {
	case r.Decision != Decision{}:
		b.b = varint.AppendBytes(r.Decision.Append(append(b.b, tagDecidedRules)), deflate(r.Append(nil)))
	case len(r.Source) < deflateFrom && r.Outgoing == Limits{}:
		b.b = r.Append(append(b.b, tagRules))
	default:
		b.b = varint.AppendBytes(append(b.b, tagDeflatedRules), deflate(r.Append(nil)))
	}
}

// Append appends the form that ReadWholeRules reads.
func (r *Rules) Append(b []byte) []byte {
	b = varint.AppendInts(varint.AppendUints(b, r.Version), r.From)
	b = varint.AppendBytes(varint.AppendBytes(b, r.Source), r.Placement)
	if r.Outgoing != (Limits{}) {
		b = varint.AppendUints(b, uint64(r.Outgoing.Epsilon), math.Float64bits(r.Outgoing.MaxDrift))
	}
	return b
}

// Put adds a write to the replicated store.
func (b *Builder) Put(p Put) {
	b.b = varint.AppendBytes(append(b.b, tagPut), p.Key)
	b.b = varint.AppendUints(varint.AppendBytes(b.b, p.Value), p.IfVersion)
}

// Silence adds a seal for silence.
func (b *Builder) Silence(s Silence) {
	b.b = varint.AppendUints(varint.AppendBytes(append(b.b, tagSilence), s.Process), s.Incarnation, s.NextSeq, uint64(s.For))
}

// Answers adds some.
func (b *Builder) Answers(a Answers) { b.b = varint.AppendBytes(append(b.b, tagAnswers), []byte(a)) }

// Knock adds a sign of life.
func (b *Builder) Knock(k Knock) { b.b = varint.AppendBytes(append(b.b, tagKnock), string(k)) }

// Retire adds an operator's word that a process is gone.
func (b *Builder) Retire(r Retire) {
	b.b = varint.AppendUints(varint.AppendBytes(append(b.b, tagRetire), r.Process), r.Incarnation)
}

// Split adds a split, which must be the entry's only item.
func (b *Builder) Split(s Split) {
	b.b = varint.AppendUints(varint.AppendUints(append(b.b, tagSplit), uint64(s.Child), uint64(len(s.Voters))), s.Voters...)
	b.b = varint.AppendBytes(b.b, deflate(s.Placement))
}

// Contest adds a contest for a name.
func (b *Builder) Contest(c Contest) {
	b.b = varint.AppendUints(varint.AppendBytes(append(b.b, tagContest), c.Process), uint64(c.For))
}
