package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// hearsayReach is how many events and stamps are read to find what reached one event through
// others. A fast clock drags the HLCs, which then say nothing of where to stop.
const hearsayReach = 256

// Hearsay is what reached an event through other processes.
type Hearsay struct {
	// Stamps holds the newest of each process.
	Stamps []event.Stamp
	// Missing names a relay's event that may yet be saved, if Pending.
	Missing event.Stamp
	Pending bool
	// Steps counts what was read.
	Steps int
}

// Hearsay follows e's messages back through their senders, for the stamps that those had
// received. It leaves out the readings before a given one.
func (e At) Hearsay(since int64) (y Hearsay) {
	// Each relay is read backwards from the newest of its events that has reached e.
	queue := y.follow(nil, e, e, since)
	for i := 0; i < len(queue) && y.Steps < hearsayReach; i++ {
		at := queue[i]
		y.Steps++
		for _, l := range at.Chunk.linksOf(at.Index) {
			y.note(at.fullStamp(l), since)
		}
		queue = y.follow(queue, at, e, since)
		if prev := at.Prev(); prev.OK() && at.Seq() > 1 {
			queue = enqueue(queue, prev, since)
		}
	}
	return y
}

func enqueue(queue []At, e At, since int64) []At {
	read := func(o At) bool { return o.Pos() == e.Pos() && o.Track() == e.Track() }
	if len(queue) == hearsayReach || e.Point().HLC.L < since || slices.ContainsFunc(queue, read) {
		return queue
	}
	return append(queue, e)
}

// follow queues the sendings of the messages that at received from others than end's process.
func (y *Hearsay) follow(queue []At, at, end At, since int64) []At {
	for _, l := range at.Chunk.linksOf(at.Index) {
		y.Steps++
		s, sender := at.Chunk.table.Stamp(l), at.Chunk.sender(l)
		if sender == end.Track() || s.Full && s.HLC.L < since {
			continue
		}
		if sent := at.sending(l); sent.OK() {
			queue = enqueue(queue, sent, since)
		} else if !y.Pending && (sender == nil && !at.Track().store.finished || sender != nil && sender.Awaits(s)) {
			y.Missing, y.Pending = s, true
		}
	}
	return queue
}

func (y *Hearsay) note(s event.Stamp, since int64) {
	if !s.Full || s.Time < since {
		return
	}
	if i := slices.IndexFunc(y.Stamps, func(o event.Stamp) bool { return o.Process == s.Process }); i < 0 {
		y.Stamps = append(y.Stamps, s)
	} else if earlierStamp(y.Stamps[i], s) {
		y.Stamps[i] = s
	}
}

// sending returns the event that one of e's links names, if it is saved.
func (e At) sending(l event.Link) At {
	if sender := e.Chunk.sender(l); sender != nil {
		if pos, saved := sender.Position(e.Chunk.table.Peers[l.Peer].Incarnation, l.Seq); saved {
			return sender.At(pos)
		}
	}
	return At{}
}

// fullStamp returns the stamp of one of e's links, with its time if that is known.
func (e At) fullStamp(l event.Link) event.Stamp {
	s := e.Chunk.table.Stamp(l)
	if s.Full {
		return s
	}
	if sent := e.sending(l); sent.OK() {
		s.Full, s.Time, s.HLC = true, sent.Point().Time, sent.Point().HLC
	}
	return s
}

// HearOf returns d as it stands after a stamp of its sender has reached e through others. An
// early one begins a dispute. One that is not early ends only a dispute that began in that way.
// sender is the other process's last event by then, if it has one.
func (d Dispute) HearOf(e At, s event.Stamp, sender At, epsilon int64) Dispute {
	switch early := s.Time-e.Point().Time > epsilon; {
	case d.Open() && (!d.relayed || !d.Before(s)):
	case early:
		if next := DisputeOf(e, s); !next.SettledBy(e, sender, epsilon) {
			d = next
			d.relayed = true
		}
	case d.Open():
		d.ends = e.Pos()
	}
	return d
}

// Relayed reports whether the message came through other processes.
func (d *Dispute) Relayed() bool { return d.relayed }

// LastDragged returns the newest event that is Dragged, if it is before a position.
func (t *Track) LastDragged(pos uint64) At {
	if t.dragged > pos {
		return At{}
	}
	return t.At(t.dragged - 1)
}
