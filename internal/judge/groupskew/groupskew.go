// Package groupskew finds whether any two clocks of a large group are skewed, without comparing each two.
//
// skew.Agree judges two clocks. A Summary keeps the extremes of each quantity that it looks at,
// over time, and so answers for all the members of an `all` rule at once. A new test in Agree needs its like here.
package groupskew

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// Summary sums up the clocks of a group's members over label time. The zero value is empty.
type Summary struct {
	// extents is against label time.
	extents
	inSlew inSlew
	// blur is the greatest of any member's clock, and intolerance negates the least that any tolerates.
	intolerance, blur skyline.Skyline
	// leading is the greatest lead over the cluster's time that arrivals show, and trailing negates the least allowed.
	leading, trailing skyline.Skyline
	// slack is how far from its label an event may have happened, by its bounds. misdated is how much more moves of label time allow.
	slack, misdated skyline.Skyline
	references      references
	places          places
}

// Add records that a clock counts from one label up to another.
func (s *Summary) Add(clock *skew.Clock, from, to, epsilon int64) {
	high, low := clock.ExtentBesideClaims(epsilon)
	s.raise(from, to, high, low)
	s.noteMiddle(clock, 0, from, to, epsilon)
	s.inSlew.note(clock, from, to, epsilon)
	s.references.note(clock, from, to, epsilon)
	// Less is the usual disagreement between nodes, for which every search allows. Labels that lie further apart show skew.
	if apart := s.references.misdating(clock, from, to, epsilon); apart > grainOf(epsilon)+1 {
		s.misdated.Raise(from, to, min(apart, 4*epsilon))
	}
	s.places.note(clock, from, to, epsilon)
	lead := clock.Lead()
	if lead.Shown() != 0 {
		s.leading.Raise(from, to, lead.Shown())
	}
	s.trailing.Raise(from, to, -lead.Allowed())
	if most, limited := clock.Tolerates(epsilon); limited {
		s.intolerance.Raise(from, to, -most)
	}
	// A clock that is astray and sharp already counts by its worst ends.
	if blur := clock.Blur(epsilon); blur > epsilon/2 {
		s.blur.Raise(from, to, blur|grainOf(epsilon))
	} else if !clock.Astray {
		s.blur.Raise(from, to, min(blur|grainOf(epsilon), epsilon/2))
	}
}

// SkewedAt reports whether some two clocks must be taken as over epsilon apart at t, and until when that stays so at least.
func (s *Summary) SkewedAt(t, epsilon int64) (skewed bool, until int64) {
	believed := &s.extents
	onReference, until := s.inSlew.holdsAll(t)
	if onReference {
		believed = &s.inSlew.extents
	}
	apart, apartUntil := believed.apartAt(t)
	skewed, until = apart > epsilon, min(until, apartUntil)
	shown, shownUntil := s.references.skewedAt(t, epsilon)
	skewed, until = skewed || shown, min(until, shownUntil)
	outruns, outrunsUntil := skyline.Exceed(s.leading, s.trailing, t, epsilon)
	adrift, adriftUntil := skyline.Exceed(s.places.adrift, s.places.unplaced, t, -1)
	skewed, until = skewed || outruns || adrift, min(until, outrunsUntil, adriftUntil)
	claimed, claimedUntil := skyline.Exceed(s.places.claimsAhead, s.places.claimsBehind, t, epsilon)
	slews, slewsUntil := skyline.Exceed(s.places.slewing, s.places.unmeasured, t, -1)
	skewed, until = skewed || claimed || slews, min(until, claimedUntil, slewsUntil)
	intolerance, intolerantUntil := s.intolerance.At(t)
	if intolerance != skyline.Ground {
		blur, blurUntil := s.blur.At(t)
		// While one is astray, ranges must rule skew out.
		astray := -intolerance <= epsilon/2
		skewed, until = skewed || blur > -intolerance || astray && apart+blur > epsilon, min(until, blurUntil)
	}
	return skewed, min(until, intolerantUntil)
}

// Limited reports whether some clock's steps limit the blur of those that can agree with it.
func (s *Summary) Limited() bool { return len(s.intolerance) > 0 }

// AddSlack records how far from their labels the events from one label up to another may have happened.
func (s *Summary) AddSlack(from, to, slack int64) { s.slack.Raise(from, to, slack) }

// Slack returns the greatest slack between two labels.
func (s *Summary) Slack(from, to int64) int64 {
	return s.slack.Highest(from, to) + max(s.misdated.Highest(from, to), 0)
}

// Blur returns the greatest skew.Clock.Blur between two labels.
func (s *Summary) Blur(from, to int64) int64 { return s.blur.Highest(from, to) }

// MostAhead returns the most that a reading is ahead of its label, between two labels.
func (s *Summary) MostAhead(from, to int64) int64 { return s.places.early.Highest(from, to) }

// LongestStagger is the most history that is kept for labels that lie apart. Only a bad clock's are further.
const LongestStagger = int64(5 * time.Second)

// Stagger returns how far apart the labels of equal readings may be around t. The labels of
// distant senders are corrected by less than those of near ones, if the cluster's time is off.
func (s *Summary) Stagger(t int64) int64 {
	early, _ := s.places.early.At(t)
	late, _ := s.places.late.At(t)
	return min(max(early+late, 0), LongestStagger)
}

// StaggerFrom is Stagger for an event at label t, and any that may yet be read at the same time.
func (s *Summary) StaggerFrom(t int64) int64 {
	to := t + LongestStagger
	return min(max(s.places.early.Highest(t, to)+s.places.late.Highest(t, to), 0), LongestStagger)
}

// Since returns how long before an opening at label t the event was read, at least.
func (s *Summary) Since(e track.At, t int64) int64 {
	late, _ := s.places.late.At(t)
	return t - e.Label() - max(e.Clock().Shift+late, 0)
}

func (s *Summary) skylines() []*skyline.Skyline {
	return []*skyline.Skyline{&s.ahead, &s.behind, &s.slack, &s.midAhead, &s.midBehind, &s.intolerance, &s.blur, &s.leading, &s.trailing}
}

// Forget drops what concerns only the time before t.
func (s *Summary) Forget(t int64) {
	for _, each := range s.skylines() {
		each.Forget(t)
	}
	for _, each := range s.inSlew.skylines() {
		each.Forget(t)
	}
	s.misdated.Forget(t)
	s.references.forget(t)
	s.places.forget(t)
}

// Visit saves or restores the summary.
func (s *Summary) Visit(c *serial.Codec) {
	for _, each := range s.skylines() {
		each.Visit(c)
	}
	s.references.visit(c)
	if s.places.visit(c); c.Since(22) {
		s.misdated.Visit(c)
		for _, each := range s.inSlew.skylines() {
			each.Visit(c)
		}
	} else {
		s.inSlew.others = slices.Clone(s.ahead)
	}
}
