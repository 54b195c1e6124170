package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A message that is not early may only have been slow. Between clocks that nothing measures it is the best evidence
// there is. Between measured ones it ends a dispute only if their bounds show that a clock has moved.

// lasts reports whether coarse bounds on the receiver's event e and the sender's last still allow skew, and have
// not fallen by half of the message's lead. Where they are centred says little, since a path may be lopsided.
func (d *Dispute) lasts(e, sender At, epsilon int64) bool {
	if d.suspected || !bothMeasured(sender, e) {
		// One that has outlasted its answer does not end because the sender's events of that time are gone.
		return !d.suspected && !sender.OK() && d.ends != 0 && d.ends < e.Pos()
	}
	now, current := measuredBetween(sender, e, epsilon)
	if !current || bounds.Narrow(now, epsilon) || now.Hi <= epsilon {
		return !current
	}
	sent := e.Track().store.saved(d.Sent)
	if d.misquotes(sent) {
		return false
	}
	if earlierStamp(sender.stamp(), d.Sent) {
		// By their labels, the answer has come before the message left. Bounds from before it show no fall since.
		return true
	}
	then, compares := d.then, d.compares
	if received := d.receipt(e.Track()); sent.OK() && received.OK() {
		then, compares = measuredBetween(sent, received, epsilon)
	}
	left := d.left(e, sender)
	return left > epsilon && (!compares || bounds.Fall(then, now) < d.skew()-left+left/2)
}

// measuredBetween returns the range for one event's clock less another's, if both were measured at the time.
func measuredBetween(a, b At, epsilon int64) (r event.Range, measured bool) {
	if !bothMeasured(a, b) || a.Clock().Carried || b.Clock().Carried {
		return r, false
	}
	r, _ = skew.Between(a.Clock(), b.Clock(), epsilon)
	return r, true
}

func bothMeasured(a, b At) bool {
	return a.OK() && b.OK() && a.Clock().Measured() && b.Clock().Measured()
}

// NoteAnswer keeps an answer that the receiver's event e has, so that the dispute ends as soon as bounds agree.
func (d *Dispute) NoteAnswer(e At, epsilon int64) {
	if !d.relayed && d.ends == 0 && d.answeredBy(e, epsilon) {
		d.ends = e.Pos()
	}
}

// outlasting yields a dispute that had its answer at one position of its receiver, if it still lasts before another.
func (t *Track) outlasting(d Dispute, answered, pos uint64, epsilon int64, yield func(Dispute)) {
	sender := t.store.byName[d.Sent.Process]
	if sender == nil || sender.count == 0 || d.lead <= epsilon {
		return
	}
	e := t.At(max(pos, t.floor+1) - 1)
	if !e.OK() {
		return
	}
	beside := sender.At(sender.LastBy(e.Label()))
	d.ends = max(answered, 1)
	// SettledBy takes in the events that it is given, so each look has its own copy.
	atAnswer := d
	if d.lasts(e, beside, epsilon) && !d.SettledBy(e, beside, epsilon) && !atAnswer.endedAt(t.At(answered), sender, epsilon) &&
		!t.confirmedBeforeBacklog(sender, d.received, pos, epsilon) {
		yield(d)
	}
}

// endedAt reports whether the bounds at its answer ended the dispute. Later ones may be worse, and must not revive it.
func (d *Dispute) endedAt(answer At, sender *Track, epsilon int64) bool {
	if !answer.OK() || answer.Pos() != d.ends {
		return false
	}
	beside := sender.At(sender.LastByFar(answer.Label()))
	return beside.OK() && beside.Label() <= answer.Label() && d.SettledBy(answer, beside, epsilon)
}

// keepAnswered keeps a chain that was answered at a position, for the predicates and copies that will lack its events.
// Of each origin it keeps the latest, and the one that had expired before that, since a predicate may start between the two.
func (t *Track) keepAnswered(d Dispute, pos uint64) {
	if e := t.At(pos); !e.OK() || !e.Clock().Measured() {
		return
	}
	var expired Dispute
	d.ends = pos
	t.answeredChains = slices.DeleteFunc(t.answeredChains, func(known Dispute) bool {
		switch {
		case known.Sent.Process != d.Sent.Process:
			return false
		case known.inherited || known.ends < t.floor:
			expired = known
		case known.ends > d.ends:
			d = known
		}
		return true
	})
	if expired.Open() {
		t.answeredChains = append(t.answeredChains, expired)
	}
	t.answeredChains = append(t.answeredChains, d)
}
