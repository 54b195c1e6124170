package entry

import "github.com/skewmon/skewmon/internal/base/varint"

// firstHandedOver is the Version from which a shard changes its judge by a Handover.
const firstHandedOver = 5

// Handover gives the shard to the replicas that have rehearsed its log from one checkpoint, with one judge.
// Those of an older judge must understand it, so its form never changes.
type Handover struct {
	Judge int
	// From is the last entry that the checkpoint includes.
	From uint64
	// Since is the entry of the handover before, or 0. It applies only if that is still the newest.
	Since uint64
	// Changed is the newest entry that Changes the shard, of those that the proposer had seen, or 0. It must still be the newest too.
	Changed uint64
}

// Admitted says what a judge has made of the frames that senders offered, so that a later judge
// saves the same. It lists those that it refused, from the last such item up to an entry, and the changes of rules that it took.
type Admitted struct {
	Judge   int
	Through uint64
	Refused []Refusal
	Floors  []Floor
	Seals   []Seal
}

// Seal names a process on which the judge gave up at an entry's tick, before max_silence, since it kept history from expiring.
type Seal struct {
	Index   uint64
	Process string
	// Until is the label at which its gap ends.
	Until int64
}

// Floor is the earliest Label from which the judge could apply the change of rules in an entry.
type Floor struct {
	Index uint64
	Label int64
}

// Refusal names a frame by its entry, and its place among that one's frames.
type Refusal struct {
	Index uint64
	Frame int
}

// Handover adds one, which must be the entry's only item.
func (b *Builder) Handover(h Handover) {
	b.b = varint.AppendUints(append(b.b, tagHandover), uint64(h.Judge), h.From, h.Since, h.Changed)
}

func readHandover(r *varint.Reader) *Handover {
	return &Handover{int(r.Uint()), r.Uint(), r.Uint(), r.Uint()}
}

// Admitted adds one, which must be the entry's first item.
func (b *Builder) Admitted(a Admitted) {
	if b.b = a.Append(append(b.b, tagAdmitted)); len(a.Floors) > 0 {
		b.b = a.AppendFloors(append(b.b, tagFloors))
	}
	if len(a.Seals) > 0 {
		b.b = a.AppendSeals(append(b.b, tagSeals))
	}
}

func readAdmittedItem(r *varint.Reader) *Admitted {
	a := ReadAdmitted(r)
	if takeTag(r, tagFloors) {
		a.ReadFloors(r)
	}
	if takeTag(r, tagSeals) {
		a.ReadSeals(r)
	}
	return a
}

// takeTag reads a tag, if it is next.
func takeTag(r *varint.Reader, tag byte) bool {
	ahead := *r
	return ahead.Len() > 0 && ahead.Byte() == tag && r.Byte() == tag
}

// AppendSeals appends the form that ReadSeals reads.
func (a Admitted) AppendSeals(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(a.Seals)))
	for _, s := range a.Seals {
		b = varint.AppendInts(varint.AppendBytes(varint.AppendUints(b, a.Through-s.Index), s.Process), s.Until)
	}
	return b
}

// ReadSeals reads what AppendSeals wrote.
func (a *Admitted) ReadSeals(r *varint.Reader) {
	for range r.Count() {
		a.Seals = append(a.Seals, Seal{a.Through - r.Uint(), r.Text(), r.Int()})
	}
}

// AppendFloors appends the form that ReadFloors reads.
func (a Admitted) AppendFloors(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(a.Floors)))
	for _, f := range a.Floors {
		b = varint.AppendInts(varint.AppendUints(b, a.Through-f.Index), f.Label)
	}
	return b
}

// ReadFloors reads what AppendFloors wrote.
func (a *Admitted) ReadFloors(r *varint.Reader) {
	for range r.Count() {
		a.Floors = append(a.Floors, Floor{a.Through - r.Uint(), r.Int()})
	}
}

// Append appends the form that ReadAdmitted reads. That is the fifth release's, and has no Floors or Seals.
func (a Admitted) Append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(a.Judge), a.Through, uint64(len(a.Refused)))
	for _, f := range a.Refused {
		b = varint.AppendUints(b, a.Through-f.Index, uint64(f.Frame))
	}
	return b
}

// ReadAdmitted reads what Admitted.Append wrote.
func ReadAdmitted(r *varint.Reader) *Admitted {
	a := &Admitted{Judge: int(r.Uint()), Through: r.Uint()}
	for range r.Count() {
		a.Refused = append(a.Refused, Refusal{a.Through - r.Uint(), int(r.Uint())})
	}
	return a
}

// firstTag reads an entry up to its first item's body. It returns 0 for one from before handovers.
func firstTag(r *varint.Reader) byte {
	if r.Byte() < firstHandedOver {
		return 0
	}
	_, _ = r.Uint(), r.Uint()
	return r.Byte()
}

// Changes reports whether an entry proposes Rules or a Split, be it in vain. Only Puts may come before those.
func Changes(data []byte) bool {
	r := varint.NewReader(data)
	switch firstTag(&r) {
	case tagRules, tagDeflatedRules, tagDecidedRules, tagSplit:
		return true
	case tagPut:
		return rulesIn(data) != nil
	}
	return false
}

// Holds reports whether an entry begins with a Hold.
func Holds(data []byte) bool { return firstTag(new(varint.NewReader(data))) == tagHold }

// Dated reports whether an entry has Rules that are so.
func Dated(data []byte) bool {
	rules := rulesIn(data)
	return rules != nil && rules.Dated()
}

// AskedHeld reports whether an entry has Rules that are so.
func AskedHeld(data []byte) bool {
	rules := rulesIn(data)
	return rules != nil && rules.AskedHeld()
}

// rulesIn may give only their Decision.
func rulesIn(data []byte) *Rules {
	d := Decoder{Skims: true}
	if d.Open(data) != nil {
		return nil
	}
	for item := d.Next(); item != nil; item = d.Next() {
		if rules, is := item.(*Rules); is {
			return rules
		}
	}
	return nil
}

// Peek returns an entry's first item if that is a *Handover, an *Admitted or a *Split, and otherwise nil.
func Peek(data []byte) (item any) {
	r := varint.NewReader(data)
	switch firstTag(&r) {
	case tagHandover:
		item = readHandover(&r)
	case tagAdmitted:
		item = readAdmittedItem(&r)
	case tagSplit:
		item = readSplit(&r)
	}
	if r.Err() != nil {
		return nil
	}
	return item
}
