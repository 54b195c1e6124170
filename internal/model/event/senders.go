package event

import (
	"encoding/binary"
	"slices"
)

// senders is what an Unpacker remembers of the stamps since the key frame, by the senders' slots.
type senders struct {
	// newest holds each one's last stamp. Its seq is its rise above the sender's entry in bases.
	// Once that does not fit, the entry is the seq itself.
	newest []PackedLink
	bases  []uint64
	// first is where they start in the table's Peers.
	first uint32
}

// unpackLeads appends plain stamps to the table, and reports whether all were good.
func (s *senders) unpackLeads(t *Table, leads []byte) bool {
	t.Links = slices.Grow(t.Links, len(leads))
	for {
		from := len(t.Links)
		n := unpackNear(t.Links[from:from+len(leads)], leads, s.newest[:min(len(s.newest), stampSpill)])
		if t.Links, leads = t.Links[:from+n], leads[n:]; len(leads) == 0 {
			return true
		}
		slot, rise, size := uint64(leads[0]>>3), int64(leads[0]&stampMaxRise), 1
		if slot == stampSpill {
			rise, size = binary.Varint(leads[2:])
			slot, size = uint64(leads[1]), size+2
		}
		if leads = leads[size:]; !s.add(t, slot, uint64(rise), 0) {
			return false
		}
	}
}

// unpackNear is add for as many of the stamps as fit, which it counts.
//
//go:noinline
func unpackNear(links []PackedLink, leads []byte, newest []PackedLink) int {
	links = links[:len(leads)]
	for i, lead := range leads {
		slot := int(lead >> 3)
		if slot >= len(newest) {
			return i
		}
		l := newest[slot] + PackedLink(lead&stampMaxRise)
		if !l.Packed() {
			return i
		}
		links[i], newest[slot] = l, l
	}
	return len(leads)
}

// add appends the stamp whose seq is rise above its sender's last, and reports whether it is good.
func (s *senders) add(t *Table, slot, rise uint64, full uint32) bool {
	if slot >= uint64(len(s.newest)) {
		return false
	}
	peer, last := s.first+uint32(slot), s.newest[slot]
	seq := s.bases[slot] + last.rise() + rise
	if seq-1 >= MaxTime {
		return false
	}
	l := pack(peer, seq-s.bases[slot])
	extra := full
	// Near the limit of seqs, each must be checked.
	if !l.Packed() || !last.Packed() || seq > MaxTime/2 {
		t.unpacked = append(t.unpacked, Link{seq, peer, full})
		l, s.bases[slot], extra = unpackable, seq, uint32(len(t.unpacked))
	}
	if extra > 0 {
		t.extra = append(append(t.extra, make([]uint32, len(t.Links)-len(t.extra))...), extra)
	}
	t.Links, s.newest[slot] = append(t.Links, l), l
	return true
}

// readStamps reads an event's stamps, in any form.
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
			slot, rise = s.readSender(r, lead, t)
			if lead&stampFull != 0 {
				full = readFull(r, t, rec)
			}
		}
		if !s.add(t, slot, rise, full) {
			r.Fail()
		}
	}
}

func (s *senders) readSender(r *reader, lead byte, t *Table) (slot, rise uint64) {
	if lead&stampNewPeer == 0 {
		return r.Uint(), uint64(r.Int())
	}
	slot = uint64(len(s.newest))
	stream, seq := Stream{string(r.text(MaxNameBytes)), r.Uint()}, uint64(r.Int())
	if slot >= maxPeers || CheckName(stream.Process) != nil {
		r.Fail()
	}
	base := seq - min(seq, baseRoom)
	t.Peers = append(t.Peers, Peer{stream, base})
	s.newest, s.bases = append(s.newest, 0), append(s.bases, base)
	return slot, seq - base
}

// readFull reads a full stamp's time and HLC, and returns its Link.Full.
func readFull(r *reader, t *Table, rec *Record) uint32 {
	sent := Reading{Time: rec.Time + r.Int()}
	sent.HLC = HLC{sent.Time + r.Int(), r.Uint()}
	if uint64(sent.Time) > MaxTime || !sent.HLC.Less(rec.HLC) {
		r.Fail()
	}
	t.Fulls, rec.Facts = append(t.Fulls, sent), rec.Facts|HasFull
	return uint32(len(t.Fulls))
}
