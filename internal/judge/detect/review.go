package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// review follows the chains to a receiver's earlier events: those that the predicate has passed
// over, or that lacked a relay which has since been saved. The predicate goes on only after it.
type review struct {
	// next goes back while any lead is left, and then forward.
	next  uint64
	leads []lead
	// disputes are those open before next, and later those that were known to begin further on.
	disputes, later []track.Dispute
	work            int
}

// lead is a sender whose earlier chains may still count. Those sent by an HLC do not, since a message has answered them.
type lead struct {
	process string
	heard   event.HLC
}

// lookBack begins a review of what some senders had sent to a receiver before a position.
func (y *hearing) lookBack(x *inquiry, t *track.Track, pos uint64, leads []lead) {
	r := review{next: pos, leads: leads}
	t.Disputes(pos, y.epsilon, func(d track.Dispute) {
		if d.Relayed() && slices.ContainsFunc(y.senders, func(s sender) bool { return s.track.Name == d.Sent.Process }) {
			r.later = append(r.later, d)
		}
	})
	for i := 0; i < len(leads) && t.Unsearched(y.followed, y.epsilon); i++ {
		e := t.At(max(pos, t.Oldest()+1) - 1)
		if s := y.sender(leads[i].process, e); s != nil {
			if d := track.Unexamined(e, s.beside(e), y.followed, y.epsilon); d.Open() {
				r.later = append(r.later, d)
			}
		}
	}
	if _, dragged := t.DraggedUntil(pos, y.epsilon); dragged && len(leads) > 0 || len(r.later) > 0 {
		x.chainSearch, x.review = nil, new(r)
	}
}

// reopen begins a review if a relay that was overdue has been saved.
func (y *hearing) reopen(x *inquiry, t *track.Track) {
	if x.review != nil || y.now < x.reviewAt && !y.finished && !y.lapses(t) {
		return
	}
	from := uint64(math.MaxUint64)
	x.missing = slices.DeleteFunc(x.missing, func(m missed) bool {
		saved := t.Store().Holds(m.Stamp)
		if saved {
			from = min(from, m.pos)
		}
		return saved || m.pos < t.Oldest() && !t.Store().Awaits(m.Stamp)
	})
	if from == math.MaxUint64 {
		return
	}
	x.chainSearch, x.review = nil, &review{next: from}
	y.disputes = slices.DeleteFunc(y.disputes, func(d track.Dispute) bool {
		shown := d.Relayed() && !d.Suspected()
		if shown {
			x.review.later = append(x.review.later, d)
		}
		return shown
	})
}

// lapses reports whether a doubt over a missing relay is about to end, so that the review of what came cannot be put off.
func (y *hearing) lapses(t *track.Track) bool {
	_, _, unheard := t.Unheard(math.MaxUint64, y.epsilon)
	return !unheard && slices.ContainsFunc(y.disputes, func(d track.Dispute) bool { return d.Suspected() })
}

// catchUp takes any review up to a position, and then its disputes. It reports false if the predicate must end its turn or wait.
func (y *hearing) catchUp(x *inquiry, t *track.Track, pos uint64) bool {
	r, began := x.review, y.work
	if r == nil {
		return true
	}
	past := hearing{worker: y.worker, epsilon: y.epsilon, followed: y.followed, senders: slices.Clone(y.senders), disputes: r.disputes}
	for i := range past.senders {
		past.senders[i].exact = false
	}
	done := past.goBack(r, t, pos) && past.goOn(x, t, pos)
	if r.disputes, r.work, y.wait = past.disputes, r.work+y.work-began, past.wait; !done {
		return false
	}
	for _, d := range slices.Concat(r.disputes, r.later) {
		y.set(d.With(y.dispute(d.Sent.Process)))
	}
	// A relay that stays late would otherwise cause one with each frame.
	const restFactor, leastRest = 100, 100 * time.Millisecond
	x.chainSearch, x.review, x.reviewAt = nil, nil, y.now+(restFactor*time.Duration(r.work)*budget.Unit).Truncate(leastRest)
	return true
}

// spent ends the turn if it has used its share, and made some progress since it had done a given work.
func (y *hearing) spent(since int) bool {
	spent := y.work > since && y.work >= y.share
	y.turn.more = y.turn.more || spent
	return spent
}

// goBack moves the review back until no earlier chain can have left a dispute open at a position.
func (y *hearing) goBack(r *review, t *track.Track, pos uint64) bool {
	const clocksEvery = 64
	for began := y.work; len(r.leads) > 0; y.work += len(r.leads) {
		if y.spent(began) {
			return false
		}
		end, ok := t.DraggedUntil(r.next, y.epsilon)
		if !ok {
			r.next, r.leads = t.Oldest(), nil
			break
		}
		e, compares := t.At(end-1), r.next == pos || end != r.next || end%clocksEvery == 0
		open := r.leads[:0]
		for _, l := range r.leads {
			s := y.sender(l.process, e)
			if s == nil || compares && (e.Predates(s.track) || s.lastBy(e).OK() && track.Confirms(e, s.lastBy(e), y.epsilon)) {
				continue
			}
			if heard := e.HeardFrom(s.track); l.heard.Less(heard) {
				l.heard = heard
			}
			if l.heard.IsZero() || l.heard.Less(e.Point().HLC) {
				open = append(open, l)
			}
		}
		r.next, r.leads = end-1, open
	}
	return true
}

// goOn takes in the events from where the review stands up to a position.
func (y *hearing) goOn(x *inquiry, t *track.Track, pos uint64) bool {
	r := x.review
	for began := y.work; ; y.work++ {
		r.next = max(r.next, t.Oldest())
		y.takeUp(r)
		if next, ok := t.NextDragged(r.next, y.epsilon); len(y.disputes) == 0 {
			if r.next = next; !ok {
				r.next = pos
			}
			y.takeUp(r)
		}
		if r.next >= pos {
			return true
		}
		e := t.At(r.next)
		if last := t.At(r.next - 1); len(y.disputes) > 0 && last.OK() {
			y.hearSenders(last, last.Label(), e.Label())
		}
		if y.spent(began) || !y.follow(x, e, e.Drag() > y.epsilon) {
			return false
		}
		y.hear(e)
		r.next++
	}
}

// takeUp adds the known disputes that have begun by the review's next event.
func (y *hearing) takeUp(r *review) {
	r.later = slices.DeleteFunc(r.later, func(d track.Dispute) bool {
		if d.Received() <= r.next {
			y.add(d)
		}
		return d.Received() <= r.next
	})
}

func (r *review) visit(c *serial.Codec) {
	serial.Ints(c, &r.next)
	serial.Ints(c, &r.work)
	serial.Slice(c, &r.leads, func(l *lead) {
		c.String(&l.process)
		serial.Ints(c, &l.heard.L)
		serial.Ints(c, &l.heard.C)
	})
	for _, list := range []*[]track.Dispute{&r.disputes, &r.later} {
		serial.Slice(c, list, func(d *track.Dispute) { d.Visit(c) })
	}
}

// followedFrom returns, for each rule of a set that applies from a label on, since when chains between its processes have been followed.
func (d *Detector) followedFrom(previous []*rule, set *rules.Set, from int64) []int64 {
	followed := slices.Repeat([]int64{from}, len(set.Rules))
	for i := range set.Rules {
		spec, sides := &set.Rules[i], set.Rules[i].Groups.String()
		for _, r := range previous {
			// Rules of different kinds may be judged in different shards.
			if r.followed < followed[i] && r.over == spec.Over && r.epsilon <= int64(set.Epsilon) && r.sameGroup(spec) && r.sides == sides &&
				r.pairing.graph.SameEdges(set.GraphOf(spec)) {
				followed[i] = min(followed[i], r.followed)
			}
		}
	}
	return followed
}
