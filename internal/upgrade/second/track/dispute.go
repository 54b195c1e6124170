package track

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Dispute is a message that arrived more than epsilon before it was sent. It shows that one
// of two clocks is wrong, and not which, so it concerns only the predicates that have both.
type Dispute struct {
	// Sent is the stamp, and received the position of the event that has it.
	Sent     event.Stamp
	received uint64
	// lead is how early it was.
	lead int64
	// relayed says that it came through other processes. If ends is not 0, a later
	// one that was not early reached the event at that position.
	relayed bool
	ends    uint64
	// suspected says that the chain lacks a relay's events. Sent is then the latest that it may have begun with.
	suspected bool
}

// DisputeOf returns the dispute that e begins with one of its EarlyStamps.
func DisputeOf(e At, early event.Stamp) Dispute {
	return Dispute{Sent: early, received: e.Pos(), lead: early.Time - e.Point().Time}
}

// Open reports whether d is a dispute, and not the zero value.
func (d *Dispute) Open() bool { return d.Sent.Full }

// With returns the one of two disputes with a sender that takes more to end. No chain ends that of a direct message.
func (d Dispute) With(other Dispute) Dispute {
	if !other.Open() || d.Open() && (!d.relayed || other.relayed) {
		return d
	}
	if d.Open() && !d.suspected && other.Before(d.Sent) {
		other.Sent = d.Sent
	}
	return other
}

// Before reports whether the disputed message was sent before another of the same process.
func (d *Dispute) Before(s event.Stamp) bool { return earlierStamp(d.Sent, s) }

func earlierStamp(a, b event.Stamp) bool {
	return a.Incarnation < b.Incarnation || a.Incarnation == b.Incarnation && a.Seq < b.Seq
}

// answeredBy reports whether e received a later message from the same process, and not early.
// The SDK leaves the time out of a stamp only if it is not.
func (d *Dispute) answeredBy(e At, epsilon int64) bool {
	c := e.Chunk
	for l := range c.table.LinksOf(e.Index) {
		if c.table.Peers[l.Peer].Process != d.Sent.Process {
			continue
		}
		if s := c.table.Stamp(l); d.Before(s) && (!s.Full || s.Time-e.Point().Time <= epsilon) {
			return true
		}
	}
	return false
}

// SettledBy reports whether the dispute ends with the receiver's event e. sender is
// the other process's last event by then, if it has one.
func (d *Dispute) SettledBy(e, sender At, epsilon int64) bool {
	// A clock that was known to be wrong explains the message, and stays in doubt by itself.
	received := e.Track().At(d.received)
	if d.ends != 0 && e.Pos() >= d.ends || d.answeredBy(e, epsilon) || received.OK() && received.Has(Bad) {
		return true
	}
	if !sender.OK() {
		return false
	}
	if e.Pos() > d.received && d.measuredAway(e.Clock(), sender.Clock(), epsilon) {
		return true
	}
	pos, saved := sender.Track().Position(d.Sent.Incarnation, d.Sent.Seq)
	if !saved || pos > sender.Pos() {
		return false
	}
	// Offsets count only from here on, when those that the message contradicts are Belied.
	confirmed := !e.Has(Belied) && !sender.Has(Belied) && Agree(e.Clock(), sender.Clock(), epsilon) == Confirmed
	sent := sender.Track().At(pos)
	if confirmed && !d.suspected && e.Pos() > d.received {
		return true
	}
	return d.explained(sent, received, epsilon)
}

// explained reports whether something else shows which clock was wrong, or that the stamp was.
func (d *Dispute) explained(sent, received At, epsilon int64) bool {
	return sent.OK() && received.OK() && (sent.Has(Bad) || Agree(sent.Clock(), received.Clock(), epsilon) == Skewed ||
		contradicts(event.Reading{Time: d.Sent.Time, HLC: d.Sent.HLC}, sent))
}

// measuredAway reports whether measurements confirm epsilon or, on a slow network, rule
// out even half of the skew that the message showed.
func (d *Dispute) measuredAway(a, b *Clock, epsilon int64) bool {
	r, shared := between(a, b, epsilon)
	if !shared || a.Carried || b.Carried {
		return false
	}
	return narrow(r, epsilon) && abs(r.Mid()) <= epsilon || max(-r.Lo, r.Hi) < d.lead/2
}

// Visit saves or restores the dispute.
func (d *Dispute) Visit(c *serial.Codec) {
	if c.Bools(&d.Sent.Full, &d.relayed, &d.suspected); d.Sent.Full {
		c.String(&d.Sent.Process)
		serial.Ints(c, &d.Sent.Incarnation, &d.Sent.Seq, &d.Sent.HLC.C, &d.received, &d.ends)
		serial.Ints(c, &d.Sent.Time, &d.Sent.HLC.L, &d.lead)
	}
}

// feud sums up a process's disputes with one sender, for a predicate that starts among them.
type feud struct {
	// newest begins the latest run of early messages, which a message at position answered ended.
	oldest, newest Dispute
	answered       uint64
}

const unanswered = math.MaxUint64

// followFeuds takes in the new events of a chunk, from index from on.
func (t *Track) followFeuds(c *Chunk, from int) {
	if fresh := c.base+uint64(from) == t.count; fresh && len(c.table.Links) > 0 {
		t.noteDrag(c, from)
	}
	if len(c.table.Fulls)+len(t.latent) == 0 && !slices.ContainsFunc(t.feuds, func(f feud) bool { return f.answered == unanswered }) {
		return
	}
	epsilon := int64(-1)
	for e := (At{c, from}); e.Index < len(c.Points); e.Index++ {
		if now := e.Epsilon(); now != epsilon {
			epsilon = now
			t.wakeLatent(e.Pos(), epsilon)
		}
		for i := range t.feuds {
			if f := &t.feuds[i]; f.answered == unanswered && f.newest.answeredBy(e, epsilon) {
				f.answered = e.Pos()
			}
		}
		if e.Has(Early) {
			t.calm = e.Pos() + 1
			e.EarlyStamps(epsilon, func(s event.Stamp) { t.noteDispute(DisputeOf(e, s)) })
		}
		if e.Has(Dragged) {
			t.calm = e.Pos() + 1
		}
		if e.hlcAhead() {
			t.ahead = e.Pos() + 1
		}
		t.noteLatent(e, epsilon)
	}
}

// wakeLatent makes disputes of the messages that are early by a narrower epsilon, which applies from a position on.
func (t *Track) wakeLatent(pos uint64, epsilon int64) {
	t.latent = slices.DeleteFunc(t.latent, func(d Dispute) bool {
		if d.lead > epsilon {
			t.calm = max(t.calm, pos)
			t.noteDispute(d)
		}
		return d.lead > epsilon
	})
}

func (t *Track) noteLatent(e At, epsilon int64) {
	table := &e.Chunk.table
	for l := range table.LinksOf(e.Index) {
		var lead int64
		if l.Full > 0 {
			lead = table.Fulls[l.Full-1].Time - e.Point().Time
		}
		sender, early := &table.Peers[l.Peer], 0 < lead && lead <= epsilon
		switch i := t.latentOf(sender.Process); {
		case i < 0 && early:
			t.latent = append(t.latent, DisputeOf(e, table.Stamp(l)))
		case i < 0 || !t.latent[i].Before(event.Stamp{Stream: sender.Stream, Seq: l.Seq}):
		case early:
			t.latent[i] = DisputeOf(e, table.Stamp(l))
		default:
			t.latent = slices.Delete(t.latent, i, i+1)
		}
	}
}

// latentOf is slices.IndexFunc, which would copy each dispute for each stamp.
func (t *Track) latentOf(sender string) int {
	for i := range t.latent {
		if t.latent[i].Sent.Process == sender {
			return i
		}
	}
	return -1
}

func (t *Track) noteDispute(d Dispute) {
	i := slices.IndexFunc(t.feuds, func(f feud) bool { return f.oldest.Sent.Process == d.Sent.Process })
	if i < 0 {
		t.feuds = append(t.feuds, feud{d, d, unanswered})
	} else if f := &t.feuds[i]; f.answered != unanswered {
		f.newest, f.answered = d, unanswered
	}
}

// Disputes yields those that no message is known to have ended before a position.
func (t *Track) Disputes(pos uint64, epsilon int64, yield func(Dispute)) {
	for _, d := range t.latent {
		if d.lead > epsilon && d.received < pos {
			yield(d)
		}
	}
	for i := range t.feuds {
		f := &t.feuds[i]
		d := f.newest
		if d.received >= pos {
			d = f.oldest
		}
		// One that only a later epsilon calls early is none until then.
		then, until := t.epsilonAt(d.received)
		if d.received < pos && f.answered >= pos && (d.lead > min(then, epsilon) || pos > until) {
			yield(d)
		}
	}
	for _, d := range slices.Backward(t.chains) {
		// Its origin may have been saved only after it was noted.
		if d.holds(pos, epsilon) && !d.explained(t.store.saved(d.Sent), t.At(d.received), epsilon) {
			yield(d)
		}
	}
}

// Undisputed reports whether Disputes and Unheard have nothing to give.
func (t *Track) Undisputed() bool {
	return t.calm == 0 && len(t.latent)+len(t.chains)+len(t.unheard) == 0
}

// Calm reports whether no message has arrived early from a position on.
func (t *Track) Calm(pos uint64) bool { return pos >= t.calm }

func (f *feud) visit(c *serial.Codec) {
	f.oldest.Visit(c)
	f.newest.Visit(c)
	serial.Ints(c, &f.answered)
}
