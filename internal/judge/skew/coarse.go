package skew

import "github.com/skewmon/skewmon/internal/model/event"

// slowRounds coarse measurements, each made after the one before was acknowledged, prove a network
// slow. Fewer may be a hiccup, and leave an anchor wide enough to hide a freeze. Only quickFrames
// fine ones in a row undo that, since a round trip near half of epsilon gives some of each.
const slowRounds, quickFrames = 8, 512

// InDoubt takes in f's first clock, and reports whether a fresh measurement could say more about it. On a network
// that has proved slow it would be as coarse, and could show only a freeze or a jump that this one allows.
func (e *Estimator) InDoubt(clock *Clock, stepped bool, f *event.Frame, epsilon int64) bool {
	e.drift.noteFrame(f, clock.Spread)
	if !clock.Coarse(epsilon) {
		e.fineFrames = min(e.fineFrames+1, quickFrames)
		if stepped || e.fineFrames == quickFrames {
			e.coarseRounds, e.coarseFrom = 0, 0
		}
		return false
	}
	e.fineFrames = 0
	switch {
	case stepped:
		e.coarseRounds, e.coarseFrom = 0, f.Seq
	case clock.Carried:
		// It says nothing of the network, which keeps whatever it has proved.
		return e.coarseRounds < slowRounds || !e.asBefore(clock.Spread, epsilon)
	case e.coarseRounds == slowRounds:
		// A short freeze is no jump, but adds to the clock's offset.
		return clock.Spread.Lo < e.promptLo(e.anchor.Spread)-epsilon/10 || e.mayHaveRisen(clock, epsilon)
	case f.Measured.Acked >= e.coarseFrom:
		e.coarseRounds, e.coarseFrom = e.coarseRounds+1, f.Seq
	}
	return true
}

// asBefore reports whether a range shows a clock where it was, and about as well. A carried one was measured after
// all its events, so a later one on that network could tell no more of them.
func (e *Estimator) asBefore(r event.Range, epsilon int64) bool {
	was := e.anchor.Spread
	unmoved := r.Lo >= e.promptLo(was)-epsilon/10 && r.Hi <= was.Hi+epsilon/10
	return unmoved || r.Width() <= e.usual+epsilon/10 && e.nearAnchor(r, epsilon)
}

// nearAnchor reports whether a range rules out a jump of over epsilon.
func (e *Estimator) nearAnchor(r event.Range, epsilon int64) bool {
	return r.Lo >= e.promptLo(e.anchor.Spread)-epsilon && r.Hi <= e.anchor.Spread.Hi+epsilon
}

// promptLo returns the low end that a range would have at the usual width. A reply that left during a
// freeze shows only a part of it, and the wide range that follows must not pass for the clock's new place.
func (e *Estimator) promptLo(r event.Range) int64 {
	if e.usual == 0 {
		return r.Lo
	}
	return max(r.Lo, r.Hi-e.usual)
}

// OnlyLate reports whether a frame that is in doubt would not be, had it come as quickly as any.
func (e *Estimator) OnlyLate(clock *Clock, f *event.Frame, epsilon int64) bool {
	if clock.Carried && !e.nearAnchor(clock.Spread, epsilon) {
		return false
	}
	return e.coarseRounds == slowRounds && !e.mayHaveRisen(clock, epsilon) && e.Vouches(clock, f, epsilon)
}

func (e *Estimator) mayHaveRisen(clock *Clock, epsilon int64) bool {
	return clock.Spread.Hi > e.anchor.Spread.Hi+epsilon
}

// Vouches reports whether f, which is in no doubt itself, shows that the frames before it were only delayed.
func (e *Estimator) Vouches(clock *Clock, f *event.Frame, epsilon int64) bool {
	return !clock.Coarse(epsilon) || f.Measured.Acked >= e.coarseFrom
}

// Frozen returns by how much the clock's range reaches more than epsilon below where it was. A freeze widens
// the range by as much. One that has only moved shows all that there is to show.
func (e *Estimator) Frozen(clock *Clock, epsilon int64) int64 {
	// A later measurement has another low end than the frame's own arrival gives.
	if clock.Carried && (!e.Revised || clock.measured == 0 || clock.Spread.Lo+e.wall != clock.bounds[0].Lo) {
		return 0
	}
	wider := clock.Spread.Width() - min(e.where.Width(), e.usual)
	return max(min(e.promptLo(e.where)-clock.Spread.Lo, wider)-epsilon, 0)
}
