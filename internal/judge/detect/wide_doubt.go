package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Doubts are heights in a skyline, so that the gravest one shows. An error's
// height also gives the index of its message.
const (
	maxMessages = 64
	noDoubt     = -1
	doubtError  = 0
	doubtGap    = maxMessages
	doubtSkew   = maxMessages + 1
	// doubtUnjudged is above the others, since checkpoints hold their heights.
	doubtUnjudged = maxMessages + 2
)

// noteClock records that e's clock counts from one label up to another.
func (w *wide) noteClock(e track.At, from, to int64) {
	clock := e.Clock()
	w.clocks.Add(clock, from, to, w.rule.epsilon)
	if clock.Bounded() {
		w.reported, w.measuring = w.reported || !clock.Measured(), w.measuring || clock.Measured()
	}
}

// slackOf is how far from its label an event on that clock may have happened.
func (w *wide) slackOf(c *skew.Clock) int64 {
	if !c.Sure() || w.reported && w.measuring {
		return w.rule.reach()
	}
	return min(max(c.Shift-c.Spread.Lo, c.Spread.Hi-c.Shift), w.rule.reach())
}

// noteDoubts records what is wrong with the time between two events.
func (w *wide) noteDoubts(prev, e track.At) {
	switch doubt := w.doubtBetween(prev, e); {
	case spoilsReadings(prev, e):
		w.doubts.Raise(prev.Label(), max(e.Label(), prev.Label()+1), doubt)
	case doubt != noDoubt:
		w.doubts.Raise(prev.Label(), e.Label(), doubt)
	}
}

func spoilsReadings(prev, e track.At) bool {
	return prev.Has(track.Bad) || e.Has(track.Bad|track.Stepped)
}

func (w *wide) doubtBetween(prev, e track.At) int64 {
	switch spoilt := spoilsReadings(prev, e); {
	case spoilt && blamesBetween(prev, e):
		return doubtSkew
	case spoilt && !endsUnconfirmed(prev, e):
		return doubtUnjudged
	case spoilt || prev.Has(track.Unknown) || e.Has(track.Break):
		return doubtGap
	case prev.Class(&w.rule.matcher) == wild:
		return doubtError + w.messageIndex(prev)
	}
	return noDoubt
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
	if skewed {
		doubt = doubtSkew
	}
	return w.conditionOf(doubt), limit
}

func (w *wide) conditionOf(doubt int64) condition {
	switch {
	case doubt == doubtSkew:
		return uncertain(verdict.Skew)
	case doubt == doubtUnjudged:
		return unjudged
	case doubt == doubtGap:
		return uncertain(verdict.Gap)
	case doubt >= doubtError:
		return condition{status: verdict.Uncertain, reason: verdict.Error, message: w.messages[doubt-doubtError]}
	}
	return condition{}
}

func (w *wide) skewedAt(t int64) (skewed bool, until int64) {
	skewed, until = w.clocks.SkewedAt(t, w.rule.epsilon)
	return len(w.members) > 1 && skewed, until
}

// clip moves the floors of the members whose clocks were bad in the window that
// ends at the moment.
func (w *wide) clip(h *worker) {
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
func (w *wide) recall(h *worker) {
	for i, m := range w.members {
		beside := w.members[(i+1)%len(w.members)].seek(h, w.moment)
		if floor := trustedFrom(m.seek(h, w.moment), beside, m.floor, w.rule.epsilon); floor != m.floor {
			m.oldFloor, m.floor = m.floor, floor
		}
	}
}
