package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Between skewed clocks many messages are early, and each takes the place of the one before. Only a clock that
// moves, or is measured anew, can end the doubt. So a look at each frame's clock shows how long it lasts, whatever
// the messages and chains were, and only the last few of those need to be followed.

// mostSegments bounds one scan.
const mostSegments = 16

// Window finds how far two measured clocks stay in doubt. The zero value is ready.
type Window struct {
	epsilon  int64
	segments []segment
	// receiver is the side that has the dispute, or -1 if neither has.
	receiver int
	rivals   rivals
	// Exhausted is the side whose ready events all lie in the window, or -1 if something else ended the scan.
	Exhausted int
}

// segment is a time in which neither clock changes. It runs from one place of a sweep, given by each side's last swept event, to another.
type segment struct {
	first, last [2]At
	// shown is as of first.
	shown *skew.Shown
}

// Scan looks ahead from each side's last swept event, and reports whether the doubt lasts for any events beyond them.
// disputes holds each side's as a receiver, and may be nil.
func (w *Window) Scan(from [2]At, shown *skew.Shown, disputes *[2]Dispute, epsilon int64) bool {
	w.epsilon, w.segments, w.receiver, w.Exhausted = epsilon, w.segments[:0], -1, -1
	for s, e := range from {
		if disputes != nil && disputes[s].Open() {
			if w.receiver >= 0 || disputes[s].suspected {
				return false
			}
			w.receiver = s
		}
		if !e.OK() || !e.steady() {
			return false
		}
	}
	disputed := shown == nil
	if disputed && (w.receiver < 0 || !w.rivals.begin(&disputes[w.receiver], from[w.receiver], from[1-w.receiver], epsilon)) {
		return false
	}
	first, ends := from, [2]At{from[0].lastOnClock(), from[1].lastOnClock()}
	for len(w.segments) < mostSegments {
		last, side, next := segmentEnd(first, ends)
		g := segment{first, last, shown}
		if !w.holds(&g, disputed) {
			break
		}
		w.segments = append(w.segments, g)
		if !next.OK() {
			w.Exhausted = side
		}
		if !next.OK() || !next.steady() {
			break
		}
		shown = g.shownAt(last, epsilon)
		first = last
		first[side], ends[side] = next, next.lastOnClock()
		shown = shown.After(first[0].Dated(), first[1].Dated(), epsilon)
	}
	return w.Events() > 0
}

// Events counts those that the scan has passed.
func (w *Window) Events() int {
	if len(w.segments) == 0 {
		return 0
	}
	first, last := &w.segments[0].first, &w.segments[len(w.segments)-1].last
	return int(last[0].Pos() - first[0].Pos() + last[1].Pos() - first[1].Pos())
}

// Full reports whether the scan ended only because it was long.
func (w *Window) Full() bool { return len(w.segments) == mostSegments && w.Exhausted < 0 }

// End is the label of the last event that it has passed.
func (w *Window) End() int64 {
	last := &w.segments[len(w.segments)-1].last
	return max(last[0].Label(), last[1].Label())
}

const oddButForMessages = Odd &^ (Early | Dragged)

// steady reports whether e is odd only by its messages, and its own frame's bounds are all that is known of its clock.
func (e At) steady() bool {
	c := e.Clock()
	return !e.Has(oddButForMessages) && c.OnlyMeasured()
}

// lastOnClock returns the last ready event up to which all from e on have its clock, and are odd only by their messages.
func (e At) lastOnClock() At {
	points, clock := e.Chunk.Points[:e.Chunk.Ready()], e.Point().clock
	for e.Index+1 < len(points) && points[e.Index+1].clock == clock && points[e.Index+1].Flags&oddButForMessages == 0 {
		e.Index++
	}
	return e
}

// segmentEnd returns the place at which a sweep from another has passed the end of one side, and that side's next event, if it is ready.
func segmentEnd(from, ends [2]At) (last [2]At, side int, next At) {
	var nexts [2]At
	var labels [2]int64
	for s, end := range ends {
		nexts[s], labels[s] = end.Next(), end.Label()
		if nexts[s].OK() && nexts[s].steady() {
			labels[s] = nexts[s].Label()
		} else if end == from[s] {
			return from, s, nexts[s]
		}
	}
	if labels[1] < labels[0] {
		side = 1
	}
	last[side], last[1-side] = ends[side], lastSwept(from[1-side], ends[1-side], 1-side, labels[side])
	return last, side, nexts[side]
}

// lastSwept returns a side's last event before the other's at a label, from among two of one chunk and those between. The first side wins ties.
func lastSwept(from, to At, side int, label int64) At {
	for to.Index > from.Index && to.Label() > label-int64(side) {
		to.Index--
	}
	return to
}

// holds reports whether the doubt lasts through a segment, and no dispute but the receiver's can begin in it.
func (w *Window) holds(g *segment, disputed bool) bool {
	if !disputed && g.shown == nil || g.shown != nil && !g.shown.Steady(g.first[0].Dated(), g.first[1].Dated(), w.epsilon) {
		return false
	}
	for s, e := range g.first {
		if e.Epsilon() > w.epsilon || s != w.receiver && e.Chunk.timelyFrom(g.first[1-s].Track().Name) > e.Index {
			return false
		}
	}
	if w.receiver < 0 {
		// No chain is sought between such clocks.
		return KnownSkewed(g.first[0], g.first[1], w.epsilon) && !Confirms(g.first[0], g.first[1], w.epsilon)
	}
	receiver, sender := w.receiver, 1-w.receiver
	now, _ := skew.Between(g.first[sender].Clock(), g.first[receiver].Clock(), w.epsilon)
	if now.Lo < -w.epsilon || g.shown == nil && bounds.ShowsSkew(now, w.epsilon) {
		return false
	}
	return !disputed || w.rivals.outlast(g, receiver, now)
}

// shownAt returns what measurements have shown by a place in the segment.
func (g *segment) shownAt(place [2]At, epsilon int64) *skew.Shown {
	if g.shown == nil || place == g.first {
		return g.shown
	}
	return g.shown.After(place[0].Dated(), place[1].Dated(), epsilon)
}

// Landing is a place in a window, and what a sweep must know there to go on as if it had followed every event.
type Landing struct {
	Swept [2]At
	Shown *skew.Shown
	// Dispute is that of side Receiver, if it is open.
	Dispute  Dispute
	Receiver int
}

// Land finds the furthest landing, and reports whether there is one.
//
// The last early message replaces any dispute, unless a chain has already brought a later stamp. That can only have
// reached an event whose HLC is above the message's. So the sweep goes on from the early message before those events.
func (w *Window) Land(l *Landing) bool {
	if w.receiver < 0 {
		g := &w.segments[len(w.segments)-1]
		*l = Landing{Swept: g.last, Shown: g.shownAt(g.last, w.epsilon)}
		return true
	}
	s, other := w.receiver, 1-w.receiver
	start, newest := w.segments[0].first[s], w.segments[len(w.segments)-1].last[other]
	var latest event.Stamp
	for i := len(w.segments) - 1; i >= 0; i-- {
		g := &w.segments[i]
		e := g.last[s]
		for e.Index = min(e.Index, e.Chunk.timelyFrom(newest.Track().Name)-1); e.Index >= g.first[s].Index && e != start && (i == 0 || e != w.segments[i-1].last[s]); e.Index-- {
			if !e.Has(Early) || latest.Full && latest.HLC.Less(e.Point().HLC) {
				continue
			}
			stamp, ok := e.onlyEarlyStamp(newest, w.epsilon)
			if !ok {
				continue
			}
			l.Swept[s], l.Swept[other] = e, lastSwept(g.first[other], g.last[other], other, e.Label())
			l.Dispute, l.Receiver = DisputeOf(e, stamp), s
			switch {
			case l.Dispute.SettledBy(e, l.Swept[other], w.epsilon):
			case !latest.Full:
				latest = stamp
			case earlierStamp(stamp, latest):
				l.Shown = g.shownAt(l.Swept, w.epsilon)
				return true
			}
		}
	}
	return false
}

// onlyEarlyStamp returns e's early stamp from another event's run, if it has just one, and that was sent by then.
func (e At) onlyEarlyStamp(by At, epsilon int64) (stamp event.Stamp, ok bool) {
	n := 0
	e.EarlyStampsOf(by.Track(), epsilon, func(s event.Stamp) { stamp, n = s, n+1 })
	return stamp, n == 1 && stamp.Incarnation == by.Chunk.incarnation && stamp.Seq <= by.Seq()
}

// rivals stands for a dispute, and for all that early messages and chains may put in its place during a scan.
type rivals struct {
	epsilon int64
	// known is the dispute, as if it had been answered.
	known Dispute
	// The others have their ends on these clocks.
	receiver, sender stillClocks
	// most has the greatest low end and high end of any range between those, and widest the greatest width.
	most   event.Range
	widest int64
}

// stillClocks are some of one process's, between which standing.explains sees no move.
type stillClocks struct {
	clocks []*skew.Clock
	// common is what their bounds share, and fine says that one is.
	common event.Range
	fine   bool
}

func (c *stillClocks) reset() {
	*c = stillClocks{clocks: c.clocks[:0], common: event.Range{Lo: -event.MaxTime, Hi: event.MaxTime}}
}

// add takes in an event's clock, and reports whether they are all still.
func (c *stillClocks) add(e At) bool {
	clock, fine := e.Clock(), e.fine()
	at, twoFine := clock.Unslewed(clock.Spread), c.fine && fine
	c.clocks, c.fine = append(c.clocks, clock), c.fine || fine
	c.common = event.Range{Lo: max(c.common.Lo, at.Lo), Hi: min(c.common.Hi, at.Hi)}
	return !twoFine && !clock.Astray && c.common.Lo <= c.common.Hi
}

// begin starts at the last swept events of a dispute's two processes, and reports whether it can.
func (r *rivals) begin(d *Dispute, received, beside At, epsilon int64) bool {
	const mostInFlight = 256
	r.epsilon, r.known, r.most, r.widest = epsilon, *d, event.Range{Lo: -event.MaxTime, Hi: -event.MaxTime}, 0
	r.known.ends = 1
	r.receiver.reset()
	r.sender.reset()
	receipt := d.receipt(received.Track())
	if d.relayed || !receipt.OK() || !receipt.steady() || received.Track().stepsAfter(received.Pos()) {
		return false
	}
	if receipt.Clock() != received.Clock() {
		// A chain renews the message, but the range of its time is still taken at this receipt.
		r.receiver.clocks = append(r.receiver.clocks, receipt.Clock())
	}
	// Events that are already swept may yet arrive early.
	for sent := beside; ; sent = sent.Prev() {
		if !sent.OK() || !sent.steady() || beside.Pos()-sent.Pos() > mostInFlight {
			return false
		}
		if !d.afterMessage(sent).OK() || sent.Point().Time-received.Point().Time <= epsilon {
			return !sent.Track().stepsAfter(sent.Pos())
		}
		if !r.include(&r.sender, sent) {
			return false
		}
	}
}

// include adds an event's clock to one end, and reports whether that is still.
func (r *rivals) include(end *stillClocks, e At) bool {
	if slices.Contains(end.clocks, e.Clock()) {
		return true
	}
	still := end.add(e)
	senders, receivers := r.sender.clocks, r.receiver.clocks
	if end == &r.sender {
		senders = senders[len(senders)-1:]
	} else {
		receivers = receivers[len(receivers)-1:]
	}
	for _, a := range senders {
		for _, b := range receivers {
			then, _ := skew.Between(a, b, r.epsilon)
			r.most, r.widest = event.Range{Lo: max(r.most.Lo, then.Lo), Hi: max(r.most.Hi, then.Hi)}, max(r.widest, then.Width())
		}
	}
	return still
}

// outlast reports whether none can be settled in the next segment, in which the sender's clock less the receiver's is within now.
// It asks what Dispute.lasts and measuredAway do, of any lead from epsilon to the most that bounds allow.
func (r *rivals) outlast(g *segment, receiver int, now event.Range) bool {
	sender, epsilon, d := 1-receiver, r.epsilon, &r.known
	if !r.include(&r.receiver, g.first[receiver]) || !r.include(&r.sender, g.first[sender]) {
		return false
	}
	tells := bounds.AsGood(r.widest, now.Width(), epsilon)
	if bounds.Narrow(now, epsilon) || now.Hi <= max(epsilon, r.most.Hi/2) || bounds.Fall(r.most, now) >= epsilon/2 || !tells && now.Mid() <= r.most.Hi/2 {
		return false
	}
	// The sender's moves count only after the message.
	if !d.afterMessage(g.first[sender]).OK() && d.SettledBy(g.last[receiver], g.first[sender], epsilon) {
		return false
	}
	return !d.SettledBy(g.last[receiver], g.last[sender], epsilon)
}
