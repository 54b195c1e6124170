package track

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A message left before its receipt arrived at a node. If its reading is over farAhead past that arrival, the
// sender's clock is as wrong as one whose own frames show it, however late those are. Its events are then Bad.

// accusation is what others' receipts show of a clock that nothing measures.
type accusation struct {
	// claimed is the earliest such stamp that has yet to be compared with its event, if Full. It had left by the cluster's time by.
	claimed event.Stamp
	by      int64
	// proved is the latest that has been, while the doubt lasts. lead is how far ahead the clock was before position from.
	proved event.Stamp
	lead   int64
	from   uint64
	// weighed is the latest stamp that has been compared or was timely, and latest the last that began, renewed or ended the doubt.
	weighed event.Stamp
	latest  Sighting
}

func (a *accusation) open() bool { return a.claimed.Full || a.proved.Full }

// prefers reports whether a stamp can be compared sooner than the one that is claimed, if any.
func (a *accusation) prefers(sent event.Stamp) bool {
	return !a.claimed.Full || earlierStamp(sent, a.claimed)
}

func (a *accusation) noteWeighed(sent event.Stamp) {
	if earlierStamp(a.weighed, sent) {
		a.weighed = sent
	}
}

// accuse takes in a stamp of the process that had left by a time of the cluster.
func (t *Track) accuse(sent event.Stamp, by int64) {
	if a := &t.accusation; a.prefers(sent) {
		a.claimed, a.by = sent, by
		t.store.listAccused(t)
	}
}

// listAccused keeps them in the order of their names, which a restart does not change.
func (s *Store) listAccused(t *Track) {
	if i, listed := slices.BinarySearchFunc(s.accused, t, func(a, b *Track) int { return cmp.Compare(a.Name, b.Name) }); !listed {
		s.accused = slices.Insert(s.accused, i, t)
	}
}

// tryAccused weighs what is new with a frame that was just saved. It calls doubted with the first event of each clock that proves bad.
func (s *Store) tryAccused(o *Offer, doubted func(from At)) {
	if o.Track.accusation.open() {
		// It may be inherited.
		s.listAccused(o.Track)
	}
	s.accused = slices.DeleteFunc(s.accused, func(t *Track) bool {
		a := &t.accusation
		t.weighClaim(doubted)
		if a.proved.Full && t.setRight(a.lead, a.from) {
			t.acquit()
		}
		if !a.proved.Full {
			return !a.open()
		}
		if timely, ok := o.answerTo(a.proved); ok {
			t.acquitBy(timely)
		}
		return !a.open()
	})
}

// weighClaim weighs the stamp that is claimed, once its event is saved.
func (t *Track) weighClaim(doubted func(from At)) {
	a := &t.accusation
	if !a.claimed.Full || t.Awaits(a.claimed) {
		return
	}
	claimed := a.claimed
	a.claimed = event.Stamp{}
	t.weighStamp(claimed, a.by, doubted)
}

// weighStamp begins the doubt, unless the stamp is false or the clock's error was already known.
func (t *Track) weighStamp(claimed event.Stamp, by int64, doubted func(from At)) {
	a, sent := &t.accusation, t.store.saved(claimed)
	a.noteWeighed(claimed)
	if !sent.OK() || sent.Point().Time != claimed.Time || sent.Arrived() == 0 || sent.Clock().Astray {
		return
	}
	lead := bounds.Clamp(sent.Label() - by)
	if lead <= farAhead || t.setRight(lead, sent.Pos()+1) || a.proved.Full && earlierStamp(claimed, a.proved) {
		return
	}
	if !a.proved.Full {
		t.markAhead(sent.Pos())
		doubted(sent)
	}
	a.proved, a.lead, a.from, a.latest = claimed, lead, sent.Pos()+1, sightingOf(claimed, by)
}

func (t *Track) markAhead(from uint64) {
	t.amend(mark{from: from, to: toTheEnd, bad: true})
	t.quiet = t.count
}

// setRight reports whether a clock that had a lead before a position has since been measured, or has stepped back.
func (t *Track) setRight(lead int64, from uint64) bool {
	last := t.At(t.count - 1)
	return last.OK() && (last.Clock().Measured() || lead+last.stepsFrom(from) <= farAhead)
}

// answerTo returns a later message than a stamp that the frame received from the same process, if one was not early.
func (o *Offer) answerTo(sent event.Stamp) (timely event.Stamp, ok bool) {
	for pos := o.Pos; !ok && pos < o.Pos+uint64(o.Frame.Count); pos++ {
		// A receiver whose own clock is in doubt may be as far ahead.
		if e := o.Track.At(pos); e.Receives() && !e.Has(Bad) {
			timely, ok = e.answerTo(sent, e.Epsilon())
		}
	}
	return timely, ok
}

// acquitBy ends the doubt on the strength of a later message that was not early.
func (t *Track) acquitBy(timely event.Stamp) {
	t.acquit()
	t.accusation.noteWeighed(timely)
	t.accusation.latest = timelySighting(timely)
}

// acquit ends the doubt after the events that are saved.
func (t *Track) acquit() {
	t.accusation.proved, t.accusation.latest = event.Stamp{}, Sighting{}
	for i := range t.marks {
		if m := &t.marks[i]; m.bad && m.to == toTheEnd {
			m.to = t.count
		}
	}
}

// exportAccusation returns how far ahead the clock is known to be before a position, and by which message.
func (t *Track) exportAccusation(pos uint64) (a accusation) {
	if own := &t.accusation; own.proved.Full {
		a.proved, a.lead = own.proved, own.lead
		if e := t.At(pos - 1); e.OK() {
			a.lead = bounds.Clamp(a.lead + e.stepsFrom(own.from))
		}
	}
	return a
}

func (t *Track) inheritAccusation(from accusation) {
	if a := &t.accusation; from.proved.Full && !a.proved.Full {
		a.proved, a.lead, a.from = from.proved, from.lead, t.count
		t.markAhead(t.count)
	}
}

func (a *accusation) visit(c *serial.Codec) {
	ever := *a != accusation{}
	if c.Bools(&ever); ever {
		a.latest.visit(c)
		VisitStamp(c, &a.weighed)
		VisitStamp(c, &a.claimed)
		VisitStamp(c, &a.proved)
		serial.Ints(c, &a.by, &a.lead)
		serial.Ints(c, &a.from)
	}
}
