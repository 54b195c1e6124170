package track

import (
	"cmp"
	"time"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// saved returns the event that a stamp names, if it is kept.
func (s *Store) saved(stamp event.Stamp) At { return s.byName[stamp.Process].named(stamp) }

// named is saved for a stamp of this process. t may be nil.
func (t *Track) named(stamp event.Stamp) At {
	if t != nil {
		if pos, saved := t.Position(stamp.Incarnation, stamp.Seq); saved {
			return t.At(pos)
		}
	}
	return At{}
}

// Store returns the store that has the track.
func (t *Track) Store() *Store { return t.store }

// Holds reports whether the stamp names an event that is kept.
func (s *Store) Holds(stamp event.Stamp) bool { return s.saved(stamp).OK() }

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

// Awaits reports whether the stamp names an event that can still be saved.
func (s *Store) Awaits(stamp event.Stamp) bool {
	if t := s.byName[stamp.Process]; t != nil {
		return t.Awaits(stamp)
	}
	return !s.finished
}

// stamp returns the full stamp that names e.
func (e At) stamp() event.Stamp {
	return event.Stamp{Stream: e.ID().Stream, Seq: e.Seq(), Full: true, Time: e.Point().Time, HLC: e.Point().HLC}
}

// HearOf returns d as it stands after a stamp of its sender has reached e through others. An
// early one begins a dispute. One that is not early ends only a dispute that began in that way,
// and only if its route does not account for that.
// sender is the other process's last event by then, if it has one.
func (d Dispute) HearOf(e At, s event.Stamp, route Route, sender At, epsilon int64) Dispute {
	later := DisputeOf(e, s)
	later.route = route
	early := later.lead > epsilon
	if early && d.Open() && !d.relayed && d.answeredBy(e, epsilon) {
		// The chain's dispute takes its place, and a later chain can end that.
		d = Dispute{}
	}
	switch {
	case d.Open() && !d.relayed && early && d.Before(s):
		// Only a message that is later than this answers it.
		later.noteEnds(e.Track())
		if left := d.left(e, e.Track().store.saved(s)); left > later.skew() && !d.AddsNothing() {
			// A slow chain takes back nothing of what the message showed.
			later.lead, later.route = left, Route{}
			later.acquitsSender, later.acquitsReceiver = later.acquitsSender && d.acquitsSender, later.acquitsReceiver && d.acquitsReceiver
		}
		d.renew(later)
		d.ends = 0
	case d.Open() && (!d.relayed || !d.Before(s) && (!d.suspected || !early)):
	case early:
		if !later.SettledBy(e, sender, epsilon) && !later.needless(e.Track().store.saved(s), e, epsilon) {
			later.relayed, later.route = true, route.after(d.route)
			d = later
		}
	case d.Open() && d.refutedBy(&later, epsilon) && !d.masksAnswer(s, e, epsilon):
		d.ends = e.Pos()
	}
	return d
}

// Relayed reports whether the message came through other processes.
func (d *Dispute) Relayed() bool { return d.relayed }

// AwaitsChain reports whether a chain to the receiver's event e may answer d. One that outlasts its answer needs no other, and
// a search for that would read all that has reached the receiver since, from every process.
// An answer that lies ahead comes from the summary, and need not be the first.
func (d *Dispute) AwaitsChain(e At) bool { return d.relayed && (d.ends == 0 || e.Pos() < d.ends) }

// answersSince returns the earliest reading of the sender that would end d if it had reached e.
// Its later readings are greater, or recent if its clock was set right since.
func (d *Dispute) answersSince(e At) int64 {
	const recent = int64(time.Second)
	return min(d.Sent.HLC.L, e.Point().Time-recent)
}

// Disputable reports whether a chain from beside's process to e could add to what is known of the two clocks.
func Disputable(e, beside At, epsilon int64) bool {
	if !measuredWell(beside, e, epsilon) {
		return true
	}
	agreement := skew.Agree(e.Clock(), beside.Clock(), epsilon)
	if e.Has(Bad) || agreement == skew.Skewed {
		return false
	}
	// Offsets are only claims.
	r, shared := skew.Between(e.Clock(), beside.Clock(), epsilon)
	return agreement == skew.Declared || !shared || !bounds.Narrow(r, epsilon)
}

// Confirms reports whether measurements end every dispute between the processes of two events.
func Confirms(e, beside At, epsilon int64) bool {
	return measuredAway(e.Clock(), beside.Clock(), 0, epsilon)
}

// confirmedBeforeBacklog reports whether measurements ended every dispute with a sender after position from and before pos,
// where a carried frame of either process cannot show that again. A predicate that was running then has seen them.
func (t *Track) confirmedBeforeBacklog(sender *Track, from, pos uint64, epsilon int64) bool {
	if sender == nil || sender.count == 0 || pos <= t.floor {
		return false
	}
	e := t.At(pos - 1)
	if !e.OK() || !e.Clock().Measured() || !e.Clock().Carried && !sender.At(sender.LastBy(e.Label())).Clock().Carried {
		return false
	}
	return t.confirmedBetween(sender, from, pos, epsilon)
}

// confirmedBetween reports whether it finds such measurements after the last dragged event. It gallops back, since old events are dear to read.
func (t *Track) confirmedBetween(sender *Track, from, pos uint64, epsilon int64) bool {
	dragged, _ := t.DraggedUntil(pos, epsilon)
	from = max(from+1, dragged, t.floor)
	for step := uint64(1); pos > from; step *= 2 {
		pos -= min(step, pos-from)
		e := t.At(pos)
		beside := sender.At(sender.LastBy(e.Label()))
		if next := beside.Next(); beside.Label() <= e.Label() && next.OK() && !next.Has(Break) && Confirms(e, beside, epsilon) {
			return true
		}
	}
	return false
}

// HeardFrom returns the greatest HLC of the kept events of a sender whose stamps e received, or zero.
func (e At) HeardFrom(sender *Track) (hlc event.HLC) {
	for l := range e.Chunk.table.LinksOf(e.Index) {
		if e.Chunk.sender(l) != sender {
			continue
		}
		if sent := sender.store.saved(e.Chunk.table.Stamp(l)); sent.OK() && hlc.Less(sent.Point().HLC) {
			hlc = sent.Point().HLC
		}
	}
	return hlc
}

// Received is the position of the event with which d began.
func (d *Dispute) Received() uint64 { return d.received }

// Hides reports whether an early chain may have come to e through a relay's event that is missing.
func (e At) Hides(missing event.Stamp) bool {
	return e.Has(Dragged) || e.leadThrough(missing) > e.Epsilon()
}

// leadThrough returns how early a chain through a missing event may have come to e, as far as HLCs suggest one.
func (e At) leadThrough(missing event.Stamp) int64 {
	brought := e.Point().HLC.L
	if missing.Full {
		brought = min(brought, missing.HLC.L)
	}
	if prev := e.Prev(); prev.OK() && prev.Point().HLC.L == cmp.Or(missing.HLC.L, brought) {
		// A clock that was once far ahead leaves all HLCs at one value, which says nothing of this message.
		return 0
	}
	return brought - e.Point().Time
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
	sent := sender.originBy(e.Label() + min(lead, event.MaxTime-e.Label()))
	if !sent.OK() || sent.Point().HLC.IsZero() || !Disputable(e, sent, epsilon) {
		return Dispute{}
	}
	d := Dispute{Sent: sent.stamp(), received: e.Pos(), lead: lead, relayed: true, suspected: true}
	if e.FromSDK() && measuredAway(e.Clock(), sent.Clock(), lead, epsilon) {
		return Dispute{}
	}
	if (e.Clock().Carried || sent.Clock().Carried) && e.Track().confirmedBetween(sender, 0, e.Pos()+1, epsilon) {
		return Dispute{}
	}
	return d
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
