package track

import "github.com/skewmon/skewmon/internal/model/event"

// A clock that goes wrong may come to agree with a partner that was wrong all along. Their messages are then timely, and
// its move matches their lead. But the partner is still wrong for all others, and for this one too once it is set right.

// masks reports whether a sender may have fallen behind, or its receiver run ahead, and the other is not known to be there too.
func masks(sender, receiver At, epsilon int64) bool {
	if !sender.OK() || !receiver.OK() {
		return false
	}
	s, r := sender.Clock(), receiver.Clock()
	_, mayBeBehind := s.ExtentBesideClaims(epsilon)
	mayBeAhead, _ := r.ExtentBesideClaims(epsilon)
	senderAhead, _ := s.OwnExtent(epsilon)
	_, receiverBehind := r.OwnExtent(epsilon)
	return (mayBeBehind < -epsilon || sender.strayed(backward)) && receiverBehind >= -epsilon/2 ||
		(mayBeAhead > epsilon || receiver.strayed(forward) || r.Lead().Outruns(s.Lead(), epsilon)) && senderAhead <= epsilon/2
}

// strayed reports whether e's clock is bad, and has stepped one way on the whole.
func (e At) strayed(way int64) bool {
	return (e.Has(Bad) || e.Clock().Astray) && way*e.stepsFrom(0) > 0
}

// maskedAt is masks for a dispute. One that its clocks' own evidence explained has nothing to hide.
func (d *Dispute) maskedAt(sender, receiver At, epsilon int64) bool {
	return !d.AddsNothing() && masks(sender, receiver, epsilon)
}

// masksAnswer is maskedAt for the two ends of a message or chain, as far as they are saved.
func (d *Dispute) masksAnswer(answer event.Stamp, e At, epsilon int64) bool {
	return d.maskedAt(e.Track().store.saved(answer), e, epsilon)
}

// checkAnswer takes back an answer that proves to mask the dispute, once its sending is saved. t is the receiver.
// The newest answer since then takes its place.
func (f *disputeHistory) checkAnswer(t *Track) {
	for f.unchecked.Seq != 0 && !t.store.Awaits(f.unchecked) {
		answer, e := f.unchecked, t.At(f.answered)
		if f.unchecked = (event.Stamp{}); !e.OK() {
			return
		}
		if f.last.noteEnds(t); !f.last.masksAnswer(answer, e, e.Epsilon()) {
			return
		}
		f.answered = unanswered
		for pos := t.count - 1; f.answered == unanswered && pos > e.Pos() && t.count-pos <= maxChunkEvents; pos-- {
			if later, ok := t.At(pos).answerTo(answer, e.Epsilon()); ok {
				f.answered, f.unchecked = pos, later
			}
		}
	}
}
