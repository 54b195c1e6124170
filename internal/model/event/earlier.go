package event

import "errors"

// The first three releases wrote a body as varints, event by event. Their logs hold such bodies, and their SDKs send them.
// An event is a head byte, an optional byte of rare flags, the time, the HLC, the rare parts, the values and the stamps.
const (
	headState = 1 << 0
	headRare  = 1 << 1
	// Bits 2 to 4 hold the stamp count, and bits 5 to 7 the HLC counter.
	// The value headSpill in either says that a varint follows.
	headStampShift   = 2
	headCounterShift = 5
	headSpill        = 7

	rareNoHLC   = 1 << 5
	rareFineHLC = 1 << 6
)

// A stamp is one byte: the sender's slot in the top five bits, and how far its
// seq rose in the low three. Slot stampSpill says that both follow as varints,
// and the low bits are then flags.
const (
	stampSpill   = 31
	stampMaxRise = 7
	stampNewPeer = 1 << 0
	stampFull    = 1 << 1
)

// readEarlier is readSections for such a body. It also returns how many events were good.
func (u *Unpacker) readEarlier(f *Frame, t *Table, b *Batch) (good int, err error) {
	r := (&reader{body: f.Body}).from(0)
	ends := t.Ends[len(t.Ends)-f.Count:]
	for i := range b.Records {
		if i > 0 && b.Records[i-1].Facts&IsLast != 0 {
			return i, f.fault(i, errAfterLast)
		}
		if err := u.readEvent(r, t, b, &b.Records[i]); err != nil {
			return i, f.fault(i, err)
		}
		ends[i] = Ends{uint32(len(t.Links)), uint32(len(t.Values))}
	}
	if r.Len() > 0 {
		return f.Count, errors.New("frame has bytes after its last event")
	}
	return f.Count, nil
}

func (u *Unpacker) readEvent(r *reader, t *Table, batch *Batch, rec *Record) error {
	head, rare := r.Byte(), byte(0)
	if head&headRare != 0 {
		rare = r.Byte()
	}
	u.time += r.Int()
	rec.Time, rec.Facts, rec.HLC = u.time, Facts(head&headState), HLC{}
	if rare&rareNoHLC == 0 {
		rec.HLC = u.readHLC(r, uint64(head>>headCounterShift), rare)
	}
	if rare != 0 {
		u.readRare(r, rec, batch, rare)
	}
	if rare&rareNoHLC == 0 {
		if !u.hlc.Less(rec.HLC) && r.Err() == nil {
			return errFalls
		}
		u.hlc = rec.HLC
	}
	if head&headState != 0 {
		u.readValues(r, t)
	}
	stamps := uint64(head >> headStampShift & headSpill)
	if stamps > 0 {
		u.readStamps(r, stamps, t, rec)
	}
	switch rec.Shape = uint16(u.shape.index - 1); {
	case stamps > 0 && rare&rareNoHLC != 0:
		return errNoHLC
	case r.Err() != nil:
		return errMalformed
	case uint64(rec.Time) > MaxTime:
		return errTime
	}
	return nil
}

func (u *Unpacker) readHLC(r *reader, counter uint64, rare byte) HLC {
	h := HLC{C: counter}
	if rare&rareFineHLC != 0 {
		h.L = u.time + r.Int()
	} else {
		h.L = u.hlc.L + int64(r.Uint()*HLCGrain)
	}
	if counter == headSpill {
		h.C = u.hlc.C + uint64(r.Int())
	}
	return h
}

func (u *Unpacker) readValues(r *reader, t *Table) {
	from, named := r.at(), u.shape.enter(t)
	u.shape.skipValues(r)
	if r.at()-from > MaxStateBytes || !named || u.shape.lists {
		r.Fail()
		return
	}
	t.Values = append(t.Values, r.body[from:r.at()]...)
}

func (s *senders) readStamps(r *reader, count uint64, t *Table, rec *Record) {
	if count == headSpill {
		count = r.Uint()
	}
	if count > MaxStamps {
		r.Fail()
	}
	for ; count > 0 && r.Err() == nil; count-- {
		lead := r.Byte()
		slot, rise, full := uint64(lead>>3), uint64(lead&stampMaxRise), uint32(0)
		if slot == stampSpill {
			if lead&stampNewPeer == 0 {
				slot, rise = r.Uint(), uint64(r.Int())
			} else {
				slot = uint64(len(s.newest))
				rise = s.readSender(r, t)
			}
			if lead&stampFull != 0 {
				full = readFull(r, t, rec)
			}
		}
		if !s.add(t, slot, rise, full) {
			r.Fail()
		}
	}
}

// readFull reads a full stamp's time and HLC, and returns its Link.Full.
func readFull(r *reader, t *Table, rec *Record) uint32 {
	sent := Reading{Time: rec.Time + r.Int()}
	sent.HLC = HLC{sent.Time + r.Int(), r.Uint()}
	if !rec.receive(&sent) {
		r.Fail()
	}
	t.Fulls = append(t.Fulls, sent)
	return uint32(len(t.Fulls))
}
