package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Doubts are heights in a skyline, so that the gravest one shows. An error's
// height also gives the index of its message.
const (
	maxMessages = 64
	doubtError  = 0
	doubtGap    = maxMessages
	doubtSkew   = maxMessages + 1
	// doubtUnjudged is above the others, since checkpoints hold their heights.
	doubtUnjudged = maxMessages + 2
)

// noteClock records that e's clock counts from one label up to another.
func (w *wide) noteClock(e track.At, from, to int64) {
	clock := e.Clock()
	high, low := clock.ExtentBesideClaims(w.rule.epsilon)
	w.ahead.Raise(from, to, high)
	w.behind.Raise(from, to, -low)
	if mid, ok := clock.Middle(w.rule.epsilon); ok {
		w.midAhead.Raise(from, to, mid)
		w.midBehind.Raise(from, to, -mid)
	}
	w.references.note(clock, from, to, w.rule.epsilon)
	w.places.note(clock, from, to, w.rule.epsilon)
	lead := clock.Lead()
	if lead.Shown() != 0 {
		w.leading.Raise(from, to, lead.Shown())
	}
	w.trailing.Raise(from, to, -lead.Allowed())
	if most, limited := clock.Tolerates(w.rule.epsilon); limited {
		w.intolerance.Raise(from, to, -most)
	}
	// A clock that is astray and sharp already counts by its worst ends.
	if blur := clock.Blur(w.rule.epsilon); blur > w.rule.epsilon/2 {
		w.blur.Raise(from, to, blur|grainOf(w.rule.epsilon))
	} else if !clock.Astray {
		w.blur.Raise(from, to, min(blur|grainOf(w.rule.epsilon), w.rule.epsilon/2))
	}
	if clock.Bounded() {
		w.reported, w.measuring = w.reported || !clock.Measured(), w.measuring || clock.Measured()
	}
}

// slackOf is how far from its label an event on that clock may have happened.
func (w *wide) slackOf(c *track.Clock) int64 {
	if !c.Sure() || w.reported && w.measuring {
		return w.rule.reach()
	}
	return min(max(c.Shift-c.Spread.Lo, c.Spread.Hi-c.Shift), w.rule.reach())
}

// noteDoubts records what is wrong with the time between two events.
func (w *wide) noteDoubts(prev, e track.At) {
	from, to := prev.Label(), e.Label()
	switch {
	case prev.Has(track.Bad) || e.Has(track.Bad|track.Stepped):
		doubt := int64(doubtUnjudged)
		if blames(prev, track.Bad) || blames(e, track.Bad|track.Stepped) {
			doubt = doubtSkew
		}
		w.doubts.Raise(from, max(to, from+1), doubt)
	case prev.Has(track.Unknown) || e.Has(track.Break):
		w.doubts.Raise(from, to, doubtGap)
	case prev.Class(&w.rule.matcher) == wild:
		w.doubts.Raise(from, to, doubtError+w.messageIndex(prev))
	}
}

func (w *wide) messageIndex(e track.At) int64 {
	_, err := w.rule.matcher.One(e.State())
	i := slices.Index(w.messages, err.Error())
	if i < 0 {
		if i = len(w.messages); i == maxMessages {
			return maxMessages - 1
		}
		w.messages = append(w.messages, err.Error())
	}
	return int64(i)
}

// doubtAt returns the condition that the skylines give the moment t, and until
// when it lasts, which is at most limit.
func (w *wide) doubtAt(t, limit int64) (condition, int64) {
	doubt, until := w.doubts.At(t)
	limit = min(limit, until)
	skewed, until := w.skewedAt(t)
	for until < limit {
		still, next := w.skewedAt(until)
		if still != skewed {
			limit = until
		}
		until = next
	}
	switch {
	case skewed || doubt == doubtSkew:
		return uncertain(verdict.Skew), limit
	case doubt == doubtUnjudged:
		return unjudged, limit
	case doubt == doubtGap:
		return uncertain(verdict.Gap), limit
	case doubt >= doubtError:
		return condition{status: verdict.Uncertain, reason: verdict.Error, message: w.messages[doubt-doubtError]}, limit
	}
	return condition{}, limit
}

func (w *wide) skewedAt(t int64) (skewed bool, until int64) {
	high, highUntil := w.ahead.At(t)
	low, lowUntil := w.behind.At(t)
	midHigh, midHighUntil := w.midAhead.At(t)
	midLow, midLowUntil := w.midBehind.At(t)
	apart := max(high+low, midHigh+low, high+midLow)
	skewed, until = apart > w.rule.epsilon, min(highUntil, lowUntil, midHighUntil, midLowUntil)
	shown, shownUntil := w.references.skewedAt(t, w.rule.epsilon)
	skewed, until = skewed || shown, min(until, shownUntil)
	outruns, outrunsUntil := skyline.Exceed(w.leading, w.trailing, t, w.rule.epsilon)
	adrift, adriftUntil := skyline.Exceed(w.places.adrift, w.places.unplaced, t, -1)
	skewed, until = skewed || outruns || adrift, min(until, outrunsUntil, adriftUntil)
	claimed, claimedUntil := skyline.Exceed(w.places.claimsAhead, w.places.claimsBehind, t, w.rule.epsilon)
	slews, slewsUntil := skyline.Exceed(w.places.slewing, w.places.unmeasured, t, -1)
	skewed, until = skewed || claimed || slews, min(until, claimedUntil, slewsUntil)
	intolerance, intolerantUntil := w.intolerance.At(t)
	if intolerance != skyline.Ground {
		blur, blurUntil := w.blur.At(t)
		// While one is astray, ranges must rule skew out.
		astray := -intolerance <= w.rule.epsilon/2
		skewed, until = skewed || blur > -intolerance || astray && apart+blur > w.rule.epsilon, min(until, blurUntil)
	}
	return len(w.members) > 1 && skewed, min(until, intolerantUntil)
}

// clip moves the floors of the members whose clocks were bad in the window that
// ends at the moment.
func (w *wide) clip(h *hand) {
	var recovered track.At
	for i := range w.members {
		e := w.members[i].seek(h, w.moment)
		if e.OK() && (!recovered.OK() || e.Label() > recovered.Label() || e.Label() == recovered.Label() && e.Has(track.Stepped)) {
			recovered = e
		}
	}
	for i := range w.members {
		if m := w.members[i]; m.seek(h, w.moment).OK() {
			m.oldFloor, m.floor = m.floor, clip(m.seek(h, w.moment), recovered, m.floor, w.rule.epsilon)
		}
	}
}

// recall moves the floors past the skew windows that the search has not seen, because
// they came before it began or before it had these members.
func (w *wide) recall(h *hand) {
	for i, m := range w.members {
		beside := w.members[(i+1)%len(w.members)].seek(h, w.moment)
		if floor := trustedFrom(m.seek(h, w.moment), beside, m.floor, w.rule.epsilon); floor != m.floor {
			m.oldFloor, m.floor = m.floor, floor
		}
	}
}
