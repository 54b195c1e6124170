package track

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// An event happened before any receipt that follows it reached a node. Where the event's own frame was later than that,
// this deadline is news, and holds for all that it had received too. So it is passed back from sender to sender for
// as long as it is news, and accuses each clock that read over farAhead past it. Unlike a search from each receipt, that
// reads an event about once and needs no budget. An HLC bounds every reading before it, so only a far drag starts any of it.

// deadlineGrain is the step, about 67 ms, to which deadlines are rounded down, so that many receipts share one.
const deadlineGrain = 1 << 26

// Deadline says by which time of the cluster a stream's events up to a stamp had happened.
type Deadline struct {
	// Sent has its receipt's reading and HLC, unless it is Full.
	Sent event.Stamp
	// By equals Until, unless it stands for several in that range. Lead is the most by which their readings were past them.
	By, Until, Lead int64
	// Serial numbers the deadlines that a store keeps.
	Serial uint64
}

func deadlineOf(sent event.Stamp, by int64) Deadline {
	return Deadline{Sent: sent, By: by, Until: by, Lead: bounds.Clamp(sent.Time - by)}
}

func roundDeadline(time int64) int64 { return time &^ (deadlineGrain - 1) }

// at returns no more than any of the deadlines that d stands for would give e.
func (d *Deadline) at(e At) int64 {
	lead := d.Lead
	if clock := e.Clock(); clock.Measured() {
		lead = clock.Spread.Hi
	}
	return min(max(roundDeadline(e.Point().Time-lead), d.By), d.Until)
}

// ownDeadline is the one that e's own frame gives it.
func (e At) ownDeadline() int64 { return roundDeadline(e.latest()) }

// farDragged reports whether a reading over farAhead past the newest frame, which begins at pos, may have reached it.
// A copy's receipts are left to its home.
func (t *Track) farDragged(pos uint64) bool {
	return t.writer.hlc.L-farAhead > t.At(pos).latest() && !t.store.copied(t.Name)
}

// followDeadlines passes back the deadlines of a frame that was just saved, and those that waited for it.
// It calls doubted as FollowUp does.
func (s *Store) followDeadlines(o *Offer, doubted func(from At)) {
	if len(s.deadlines.of) > 0 {
		if o.Frame.Seq == 1 && o.Pos > 0 {
			s.releaseDeadlines(o.Track.idAt(o.Pos-1).Stream, doubted)
		}
		s.releaseDeadlines(o.Frame.Stream, doubted)
		if s.now-s.deadlines.swept >= absentAfter {
			s.SweepDeadlines(doubted)
		}
	}
	if !o.farDragged {
		return
	}
	if q := &s.deadlines.queue; o.gathered {
		q.queued = append(q.queued, o.deadlines...)
	} else {
		q.gatherFrame(o)
	}
	// The stream's earlier frames may have been later than this one.
	if o.overtakes {
		e := o.Track.At(o.Pos - 1)
		s.passBack(new(deadlineOf(e.stamp(), o.by)), e)
	}
	s.imposeQueued(doubted)
}

// Impose takes in a deadline from another store. It calls doubted as FollowUp does.
func (s *Store) Impose(d Deadline, doubted func(from At)) {
	s.impose(&d, doubted)
	s.imposeQueued(doubted)
}

// imposeQueued takes the last first. That is the earliest, and a later one then stops where it began.
func (s *Store) imposeQueued(doubted func(from At)) {
	for q := &s.deadlines.queue; len(q.queued) > 0; {
		d := q.queued[len(q.queued)-1]
		q.queued = q.queued[:len(q.queued)-1]
		s.impose(&d, doubted)
	}
}

func (s *Store) impose(d *Deadline, doubted func(from At)) {
	if s.copied(d.Sent.Process) {
		s.keepDeadline(*d)
		return
	}
	t := s.byName[d.Sent.Process]
	if e := t.named(d.Sent); e.OK() {
		// A false stamp must put nobody in doubt.
		if !d.Sent.Full || d.Sent.Time == e.Point().Time {
			e.weighDeadline(d.at(e), doubted)
			s.passBack(d, e)
		}
		return
	}
	awaited := t == nil || t.Awaits(d.Sent)
	if awaited {
		s.keepDeadline(*d)
	}
	if t == nil {
		return
	}
	if awaited && d.Sent.Full && d.Sent.Time-farAhead > d.Until {
		// The doubt must begin at this event, even if d is joined to a later one.
		t.accuse(d.Sent, d.Until)
	}
	if awaited && t.Present() {
		return
	}
	// The event may never come, but those before it have.
	if r, end := t.locate(d.Sent.Incarnation, d.Sent.Seq); r != nil && d.Sent.Seq-r.seq >= end-r.pos {
		s.passBack(d, t.At(end-1))
	}
}

// outruns reports whether e's clock read over farAhead past a deadline, and is neither measured nor known to be wrong.
func (e At) outruns(by int64) bool {
	return e.Point().Time-farAhead > by && !e.Clock().Measured() && !e.Clock().Astray
}

func (e At) weighDeadline(by int64, doubted func(from At)) {
	if !e.outruns(by) {
		return
	}
	t, sent := e.Track(), e.stamp()
	t.noteOutrun(outrun{sent, bounds.Clamp(sent.Time - by)})
	// An earlier message of the same frame may begin the doubt sooner.
	t.weighClaim(doubted)
	if earlierStamp(t.accusation.latest.stamp(), sent) {
		t.weighStamp(sent, by, doubted)
		t.store.listAccused(t)
	}
}

// improves reports whether a deadline can show more, of e or what came before it, than e's own has.
func (e At) improves(by int64) bool {
	hlc := e.Point().HLC
	return e.ownDeadline() > by && (hlc.IsZero() || hlc.L-farAhead > by)
}

// passBack queues d for the senders of what a stream had received by e, as far back as it is news.
func (s *Store) passBack(d *Deadline, e At) {
	if !e.OK() || !e.improves(d.By) {
		return
	}
	q, known := &s.deadlines.queue, s.deadlinesOf(d.Sent.Stream)
	defer q.flush()
	from, end, by := known.passedUntil(d.By), e.Pos()+1, d.Until
	for ; e.OK() && e.Pos() >= from && e.Chunk.incarnation == d.Sent.Incarnation && e.improves(d.By); e = e.Prev() {
		if d.Sent.HLC.Less(e.Point().HLC) && !d.Sent.HLC.IsZero() {
			// The stamp is false, or another run's.
			return
		}
		by = min(by, d.at(e))
		q.gather(e, by)
	}
	known.notePassed(passed{end, d.Until})
}

// Heeds reports whether another store's deadline may show something new here.
func (s *Store) Heeds(d Deadline) bool {
	e := s.saved(d.Sent)
	return !e.OK() || e.heeds(d.By)
}

func (e At) heeds(by int64) bool { return e.improves(by) || e.outruns(by) }
