package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A chain of messages that ends before it began shows skew between its two ends, as one early
// message does. The search for one is paid for like any other work, and no limit ends it.

// originPatience is how long a receipt waits for the next frame of the process that a chain may have begun at.
const originPatience = 500 * time.Millisecond

// hearing takes in, event by event, what one process of a predicate has received from the others.
type hearing struct {
	*worker
	epsilon int64
	// followed is the rule's.
	followed int64
	senders  []sender
	disputes []track.Dispute
	// wait is set if a relay has stopped it.
	wait *relayWait
}

// sender is one of a predicate's processes. Its events up to position next came before the
// receiver's, if that is exact. Otherwise next is only a hint.
type sender struct {
	track *track.Track
	next  uint64
	exact bool
}

// lastBy returns its last event by another process's, if it has one.
func (s *sender) lastBy(e track.At) track.At {
	if !s.exact {
		s.next = s.track.SeekNear(0, e.Label(), s.next)
	}
	return s.track.At(s.next - 1)
}

// beside returns that one, or else its first.
func (s *sender) beside(e track.At) track.At {
	if last := s.lastBy(e); last.OK() {
		return last
	}
	return s.track.Ready(s.next)
}

func (y *hearing) sender(process string, to track.At) *sender {
	i := slices.IndexFunc(y.senders, func(s sender) bool { return s.track.Name == process })
	if i < 0 || y.senders[i].track == to.Track() {
		return nil
	}
	return &y.senders[i]
}

func (y *hearing) indexOf(process string) int {
	return slices.IndexFunc(y.disputes, func(d track.Dispute) bool { return d.Sent.Process == process })
}

func (y *hearing) dispute(process string) (d track.Dispute) {
	if i := y.indexOf(process); i >= 0 {
		d = y.disputes[i]
	}
	return d
}

// set makes d the dispute with its sender, unless it is none.
func (y *hearing) set(d track.Dispute) {
	if i := y.indexOf(d.Sent.Process); d.Open() && i >= 0 {
		y.disputes[i] = d
	} else if d.Open() {
		y.disputes = append(y.disputes, d)
	}
}

// add takes up a dispute, unless the one that it has with the same sender takes more to end.
func (y *hearing) add(d track.Dispute) { y.set(y.dispute(d.Sent.Process).With(d)) }

// hear takes in the messages of the receiver's next event, after its chains.
func (y *hearing) hear(e track.At) {
	e.EarlyStamps(y.epsilon, func(s event.Stamp) {
		if y.indexOf(s.Process) < 0 {
			y.disputes = append(y.disputes, track.Dispute{Sent: event.Stamp{Stream: s.Stream}})
		}
	})
	open := y.disputes[:0]
	for _, d := range y.disputes {
		if s := y.sender(d.Sent.Process, e); s != nil {
			if d = followDispute(d, e, s.track, s.lastBy(e), y.epsilon); d.Open() {
				open = append(open, d)
			}
		}
	}
	y.disputes = open
}

// hearSenders takes in the senders' events between the receiver's event last and its next, from one label to another.
// It returns the label at which no dispute is left, or else to.
func (y *hearing) hearSenders(last track.At, from, to int64) (until int64) {
	const eventsPerWork = 16
	if !last.OK() {
		return to
	}
	passed := 0
	until = from
	y.disputes = slices.DeleteFunc(y.disputes, func(d track.Dispute) bool {
		if s := y.sender(d.Sent.Process, last); s != nil {
			first := max(s.track.SeekNear(0, from-1, s.next), s.track.Oldest()+1) - 1
			for e := s.track.Ready(first); e.OK() && e.Label() <= to; e, passed = e.Next(), passed+1 {
				if d.SettledAt(e, last, y.epsilon) {
					until = max(until, e.Label())
					return true
				}
			}
		}
		until = to
		return false
	})
	y.work += passed / eventsPerWork
	return until
}

// suspect doubts the clocks if a chain that came by e may have been early, and its relay is overdue.
func (y *hearing) suspect(e track.At) {
	for _, s := range y.senders {
		if e.OK() && s.track != e.Track() && y.indexOf(s.track.Name) < 0 {
			y.set(track.Suspect(e, s.track, y.epsilon))
		}
	}
}

// inquiry is what is kept of one receiver's chains from turn to turn. Mostly that is nothing.
type inquiry struct {
	// chainSearch is set while a search is under way, and after one that is worth going on from.
	chainSearch *track.ChainSearch
	// told says that the receiver's summary has what that has found.
	told bool
	// missing lists the relays that were overdue, each with the first receipt that lacked it.
	missing []missed
	// review is set while earlier events are gone through. The next may begin at reviewAt.
	review   *review
	reviewAt time.Duration
}

type missed struct {
	event.Stamp
	pos uint64
}

// telling asks for a chain search's findings to be kept with its receiver.
type telling struct {
	receiver    *track.Track
	pos         uint64
	chainSearch *track.ChainSearch
}

func (x *inquiry) idle() bool { return x.chainSearch == nil && len(x.missing) == 0 && x.review == nil }

// follow takes in the chains that end at the receiver's next event. It seeks early ones only if dragged. It
// reports false if the predicate must end its turn or wait, and then come back to the same event.
func (y *hearing) follow(x *inquiry, e track.At, dragged bool) bool {
	if !e.Receives() {
		return true
	}
	if y.seek(e, dragged); y.chainQuery.Empty() {
		x.chainSearch = nil
		return true
	}
	// The origin's next frame mostly shows that no search is needed.
	if deadline := e.Track().SavedAt(e.Pos()) + originPatience; y.chainQuery.Unsaved.Seq > 0 && y.now < deadline {
		y.wait = &relayWait{stamp: y.chainQuery.Unsaved, deadline: deadline}
		return false
	}
	// A search of under shortSearch steps is cheaper to repeat than to keep.
	const shortSearch = 256
	u := cmp.Or(x.chainSearch, &y.chainSearch)
	if x.chainSearch == nil {
		u.Reset()
	}
	x.told = x.told && u.At(e)
	steps, done := u.Follow(e, &y.chainQuery, max((y.share-y.work)*walkSteps, shortSearch))
	y.work += steps / walkSteps
	y.turn.more = y.turn.more || !done
	if done = done && !y.awaits(u, e) && !y.awaitsClock(u, e) && y.accept(x, u, e); !done || steps >= shortSearch {
		y.keep(x)
	}
	return done
}

// keep gives the inquiry the chain search that was just used, and returns it.
func (y *hearing) keep(x *inquiry) *track.ChainSearch {
	if x.chainSearch == nil {
		x.chainSearch, y.chainSearch = new(y.chainSearch), track.ChainSearch{}
	}
	return x.chainSearch
}

// seek works out which chains to e would begin or end a dispute.
func (y *hearing) seek(e track.At, dragged bool) {
	// The first few senders' events are mostly in the caches.
	const originWork = 4
	y.chainQuery.Reset()
	for i := 0; dragged && i < len(y.senders); i++ {
		if s := &y.senders[i]; s.track != e.Track() {
			y.chainQuery.Begin(e, s.beside(e), func() track.Dispute { return y.shown(s, e) }, y.epsilon)
			y.work += min(i, originWork)
		}
	}
	for _, d := range y.disputes {
		if s := y.sender(d.Sent.Process, e); s != nil && d.AwaitsChain(e) {
			y.chainQuery.End(e, s.beside(e), d)
		}
	}
}

// shown returns the dispute with a sender, with what e's own early messages add to it.
func (y *hearing) shown(s *sender, e track.At) track.Dispute {
	d := y.dispute(s.track.Name)
	if arrivesEarly(e, s.track, y.epsilon) {
		if next := followDispute(d, e, s.track, s.lastBy(e), y.epsilon); next.Open() {
			return next
		}
	}
	return d
}

// awaits reports whether the chain search lacks a relay that is not yet overdue.
func (y *hearing) awaits(u *track.ChainSearch, e track.At) bool {
	t := e.Track()
	deadline := t.SavedAt(e.Pos()) + relayPatience
	for s := range u.Absent {
		switch {
		case y.now >= deadline || !t.Store().Awaits(s):
		case y.wait == nil:
			y.wait = &relayWait{stamp: s, deadline: deadline}
		case !t.Store().Lookup(s.Process).Present():
			y.wait.others = append(y.wait.others, s)
		}
	}
	return y.wait != nil
}

// awaitsClock reports whether an early chain began at an event that is held. The measurement
// that releases it may explain the chain.
func (y *hearing) awaitsClock(u *track.ChainSearch, e track.At) bool {
	deadline := e.Track().SavedAt(e.Pos()) + originPatience
	for _, stamp := range u.Stamps {
		if s := y.sender(stamp.Process, e); s != nil && y.now < deadline && stamp.Time-e.Point().Time > y.epsilon {
			if next, held := s.track.Withholds(stamp); held {
				y.wait = &relayWait{stamp: next, deadline: deadline}
			}
		}
	}
	return y.wait != nil
}

// accept takes in what a chain search has found. If that is news to the receiver's summary, which
// checks offsets and keeps track of missing relays, it reports false until that has been told.
func (y *hearing) accept(x *inquiry, u *track.ChainSearch, e track.At) bool {
	var changed []track.Dispute
	news, lacks, known := u.Uncopied && e.Drag() > y.epsilon, false, len(x.missing)
	for i, stamp := range u.Stamps {
		if s, d := y.sender(stamp.Process, e), y.dispute(stamp.Process); s != nil {
			if next := d.HearOf(e, stamp, u.Routes[i], s.lastBy(e), y.epsilon); next != d {
				changed, news = append(changed, next), news || next.Relayed() && !e.Knows(next, y.epsilon)
			}
		}
	}
	for s := range u.Absent {
		hides := e.Hides(s)
		if lacks = lacks || hides; !slices.ContainsFunc(x.missing, func(m missed) bool { return m.Stream == s.Stream && m.pos <= e.Pos() }) {
			x.missing, news = append(x.missing, missed{s, e.Pos()}), news || hides
		}
	}
	if news && !x.told {
		if y.turn.told.receiver == nil {
			y.turn.told, x.told = telling{e.Track(), e.Pos(), y.keep(x)}, true
		}
		x.missing, y.turn.more = x.missing[:known], true
		return false
	}
	for _, d := range changed {
		y.set(d)
	}
	if lacks {
		y.suspect(e)
	}
	for i := 0; u.Cut && i < len(y.senders) && e.Unsearched(y.followed, y.epsilon); i++ {
		if s := &y.senders[i]; s.track != e.Track() && y.indexOf(s.track.Name) < 0 {
			y.set(track.Untraceable(e, s.beside(e), y.epsilon))
		}
	}
	return true
}

func (x *inquiry) visit(c *serial.Codec) {
	serial.Optional(c, &x.chainSearch, func(u *track.ChainSearch) { u.Visit(c) })
	c.Bools(&x.told)
	serial.Slice(c, &x.missing, func(m *missed) {
		track.VisitStamp(c, &m.Stamp)
		serial.Ints(c, &m.pos)
	})
	serial.Optional(c, &x.review, func(r *review) { r.visit(c) })
	serial.Ints(c, &x.reviewAt)
}
