package track

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// hearsayReach is how many events and stamps are read to find what reached one event through
// others. A fast clock drags the HLCs, which then say nothing of where to stop.
const hearsayReach = 256

// noSearch is a reading since which nothing can have been sent.
const noSearch = int64(math.MaxInt64)

// Hearsay is what reached an event through other processes.
type Hearsay struct {
	// Stamps holds the newest of each process.
	Stamps []event.Stamp
	// Missing names a relay's event that is not saved, if Pending. It may yet be, unless Lost.
	Missing       event.Stamp
	Pending, Lost bool
	// Steps counts what was read.
	Steps int
}

// Hearsay follows e's messages back through their senders, for the stamps that those had
// received. It leaves out the readings before a given one.
func (e At) Hearsay(since int64) (y Hearsay) {
	if complete := y.search(y.follow(nil, e, e.Track(), since), e.Track(), since); !complete {
		y.giveUp(e)
	}
	return y
}

// giveUp counts the relays that were not read as lost, if it is e's own clock that is behind. It is not
// if e's frame came too promptly for that: then a fast clock has dragged the HLC, as it does everybody's.
func (y *Hearsay) giveUp(e At) {
	clock, p := e.Clock(), e.Point()
	if y.Pending || !e.Has(Dragged) || clock.Measured() || clock.arrived == 0 {
		return
	}
	later := e.Chunk.Points[e.Index:]
	last := later[sort.Search(len(later), func(i int) bool { return later[i].clock != p.clock })-1]
	if behind := clock.arrived-last.Time >= p.HLC.L-p.Time-e.Epsilon(); behind {
		y.Pending, y.Lost = true, true
	}
}

// TooLateFor reports whether it takes no search to see that no reading from since on has reached e
// from the process of a nearby event. That is so if its HLC had passed e's before any such reading,
// which holds however far the HLCs were dragged.
func TooLateFor(e, near At, since int64) bool {
	for steps := 0; steps < hearsayReach && near.OK() && near.Point().Time < since && !near.Has(Dips|Stepped|Break); steps++ {
		if !near.Point().HLC.Less(e.Point().HLC) {
			return true
		}
		near = near.Next()
	}
	return false
}

// hearsayThrough is Hearsay for a receipt that has expired, by the stamp of one of its relays.
func (t *Track) hearsayThrough(s event.Stamp, since int64) (y Hearsay) {
	if sent := t.store.saved(s); sent.OK() {
		y.search([]At{sent}, t, since)
	}
	return y
}

// search reads each relay backwards from the newest of its events that has reached the receiver.
// It reports whether it read all.
func (y *Hearsay) search(queue []At, receiver *Track, since int64) bool {
	for i := 0; i < len(queue); i++ {
		if y.Steps >= hearsayReach {
			return false
		}
		at := queue[i]
		y.Steps++
		for l := range at.Chunk.table.LinksOf(at.Index) {
			y.note(at.fullStamp(l), since)
		}
		queue = y.follow(queue, at, receiver, since)
		if prev := at.Prev(); prev.OK() && at.Seq() > 1 {
			queue = enqueue(queue, prev, since)
		}
	}
	return true
}

func enqueue(queue []At, e At, since int64) []At {
	read := func(o At) bool { return o.Pos() == e.Pos() && o.Track() == e.Track() }
	if len(queue) == hearsayReach || e.Point().HLC.L < since || slices.ContainsFunc(queue, read) {
		return queue
	}
	return append(queue, e)
}

// follow queues the sendings of the messages that at received from others than the receiver.
func (y *Hearsay) follow(queue []At, at At, receiver *Track, since int64) []At {
	for l := range at.Chunk.table.LinksOf(at.Index) {
		y.Steps++
		s, sender := at.Chunk.table.Stamp(l), at.Chunk.sender(l)
		if sender == receiver || s.Full && s.HLC.L < since {
			continue
		}
		if sent := at.sending(l); sent.OK() {
			queue = enqueue(queue, sent, since)
		} else {
			y.lack(s, receiver.store)
		}
	}
	return queue
}

// lack keeps, of the events that are missing, the one that may hide the earliest chain.
func (y *Hearsay) lack(s event.Stamp, store *Store) {
	if lost := store.lost(s); (lost || store.awaits(s)) && (!y.Pending || y.Missing.HLC.Less(s.HLC)) {
		y.Missing, y.Pending, y.Lost = s, true, lost
	}
}

// saved returns the event that a stamp names, if it is kept.
func (s *Store) saved(stamp event.Stamp) At {
	if t := s.byName[stamp.Process]; t != nil {
		if pos, saved := t.Position(stamp.Incarnation, stamp.Seq); saved {
			return t.At(pos)
		}
	}
	return At{}
}

// lost reports whether the stamp names an event that was never saved, and no longer can be: its
// process has ended, restarted or been given up on. One from before the oldest that is known may have expired.
func (s *Store) lost(stamp event.Stamp) bool {
	t := s.byName[stamp.Process]
	if t == nil || t.count == 0 || t.Awaits(stamp) {
		return false
	}
	_, saved := t.Position(stamp.Incarnation, stamp.Seq)
	oldest := event.Stamp{Stream: event.Stream{Incarnation: t.runs[0].incarnation}, Seq: t.runs[0].seq}
	return !saved && earlierStamp(oldest, stamp)
}

// awaits reports whether the stamp names an event that can still be saved.
func (s *Store) awaits(stamp event.Stamp) bool {
	if t := s.byName[stamp.Process]; t != nil {
		return t.Awaits(stamp)
	}
	return !s.finished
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
	case d.Open() && !d.relayed && early && d.Before(s):
		// Only a message that is later than this answers it.
		d.Sent = s
	case d.Open() && (!d.relayed || !d.Before(s) && (!d.suspected || !early)):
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

// AnswersSince returns the earliest reading of the sender that would end d if it had reached e.
// Its later readings are greater, or recent if its clock was set right since.
func (d *Dispute) AnswersSince(e At) int64 {
	const recent = int64(time.Second)
	return min(d.Sent.HLC.L, e.Point().Time-recent)
}

// Disputable reports whether a chain from beside's process to e could add to what is known of the two clocks.
func Disputable(e, beside At, epsilon int64) bool {
	agreement := Agree(e.Clock(), beside.Clock(), epsilon)
	if e.Has(Bad) || agreement == Skewed {
		return false
	}
	// Offsets are only claims.
	r, shared := between(e.Clock(), beside.Clock(), epsilon)
	return agreement == Declared || !shared || !narrow(r, epsilon)
}

// Suspect returns the dispute that a chain from sender would be, if it had come to e's process, by e,
// through a relay whose events are missing. It returns none if no such chain could be early.
func Suspect(e At, sender *Track, epsilon int64) Dispute {
	if !e.OK() {
		return Dispute{}
	}
	lead := e.Track().unheardLead(sender.Name, e.Pos()+1, epsilon)
	if lead == 0 {
		return Dispute{}
	}
	sent := sender.At(sender.LastBy(e.Label() + min(lead, event.MaxTime-e.Label())))
	if !sent.OK() || !Disputable(e, sent, epsilon) {
		return Dispute{}
	}
	stream := event.Stream{Process: sender.Name, Incarnation: sent.Chunk.incarnation}
	stamp := event.Stamp{Stream: stream, Seq: sent.Seq(), Full: true, Time: sent.Point().Time, HLC: sent.Point().HLC}
	return Dispute{Sent: stamp, received: e.Pos(), lead: lead, relayed: true, suspected: true}
}

// Suspected reports whether d waits for a relay's events.
func (d *Dispute) Suspected() bool { return d.suspected }

// Review returns d, or, if the relays that it waited for have come, what they showed by the receiver's event e.
func (d Dispute) Review(e At, epsilon int64) Dispute {
	if !d.suspected || e.Track().unheardLead(d.Sent.Process, e.Pos()+1, epsilon) > 0 {
		return d
	}
	return e.Track().chainDispute(d.Sent.Process, e.Pos()+1, epsilon)
}
