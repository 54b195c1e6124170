package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// Doubts are heights in a skyline, so that the gravest one shows. An error's
// height also gives the index of its message.
const (
	maxMessages = 64
	doubtError  = 0
	doubtGap    = maxMessages
	doubtSkew   = maxMessages + 1
)

// noteClock records that e's clock counts from one label up to another.
func (w *wide) noteClock(e track.At, from, to int64) {
	clock := e.Clock()
	high, low := clock.Extent(w.rule.epsilon)
	w.ahead.raise(from, to, high)
	w.behind.raise(from, to, -low)
	if mid, ok := clock.Middle(w.rule.epsilon); ok {
		w.midAhead.raise(from, to, mid)
		w.midBehind.raise(from, to, -mid)
	}
	if clock.Astray {
		w.astray.raise(from, to, 1)
	}
	if clock.Vague(w.rule.epsilon) {
		w.coarse.raise(from, to, 1)
	}
	if _, reported := clock.Reported(); clock.Bounded() {
		w.reported, w.measuring = w.reported || reported && !clock.Measured(), w.measuring || !reported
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
	if e.Has(track.Early) {
		e.EarlyStamps(w.rule.epsilon, func(sender *track.Track, s event.Stamp) {
			if slices.ContainsFunc(w.members, func(m member) bool { return m.track == sender }) {
				w.doubts.raise(from, to+min(s.Time-e.Point().Time, int64(time.Second)), doubtSkew)
			}
		})
	}
	switch {
	case prev.Has(track.Bad) || e.Has(track.Bad|track.Stepped):
		w.doubts.raise(from, max(to, from+1), doubtSkew)
	case prev.Has(track.Unknown) || e.Has(track.Break):
		w.doubts.raise(from, to, doubtGap)
	case prev.Class(&w.rule.matcher) == wild:
		w.doubts.raise(from, to, doubtError+w.messageIndex(prev))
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
	doubt, until := w.doubts.at(t)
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
	case doubt == doubtGap:
		return uncertain(verdict.Gap), limit
	case doubt >= doubtError:
		return condition{status: verdict.Uncertain, reason: verdict.Error, message: w.messages[doubt-doubtError]}, limit
	}
	return condition{}, limit
}

func (w *wide) skewedAt(t int64) (skewed bool, until int64) {
	high, highUntil := w.ahead.at(t)
	low, lowUntil := w.behind.at(t)
	midHigh, midHighUntil := w.midAhead.at(t)
	midLow, midLowUntil := w.midBehind.at(t)
	apart := max(high+low, midHigh+low, high+midLow)
	skewed, until = apart > w.rule.epsilon, min(highUntil, lowUntil, midHighUntil, midLowUntil)
	astray, astrayUntil := w.astray.at(t)
	if astray > 0 {
		coarse, coarseUntil := w.coarse.at(t)
		skewed, until = skewed || coarse > 0, min(until, coarseUntil)
	}
	return len(w.members) > 1 && skewed, min(until, astrayUntil)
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
		if m := &w.members[i]; m.seek(h, w.moment).OK() {
			m.oldFloor, m.floor = m.floor, clip(m.seek(h, w.moment), recovered, m.floor, w.rule.epsilon)
		}
	}
}
