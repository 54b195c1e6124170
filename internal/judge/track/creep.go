package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// creep follows a clock that moves against label time with no change of Wall, as all do when the nodes' wall and
// steady clocks drift together. It goes by the quickest trips each way, which jitter disturbs least.
//
// A change of path moves their range quickly, or changes its width. Drift moves it slowly, and keeps that.
// A path that wanders can do the same, and jitter helps it to, so only a calm one lets the move acquit a clock.
type creep struct {
	open spell
	// trips, if learned, is the first spell's range less the clock's place.
	trips   event.Range
	learned bool
	// seems is how far later spells put the clock from its place, which it left at reading since.
	seems, since int64
	// unlike counts the spells in a row that drift does not explain.
	unlike int64
	// follows says that the place moves with the spells.
	follows bool
	// hasty says that it seemed to move too quickly for drift. That may be a slew, so it counts until it is undone, but acquits no clock.
	hasty bool
}

// spell sums up some measurements in a row.
type spell struct {
	// common is the range that they share, and widths the sum of their widths.
	common         event.Range
	rounds, widths int64
}

const (
	// A spell has roundsPerEpsilon measurements for each epsilon of jitter, and at least leastSpell.
	// Up to calmSpell, its path is calm.
	roundsPerEpsilon = 16
	leastSpell       = 4
	calmSpell        = 6
	// After more than oddSpells that are unlike, the path has changed.
	oddSpells = 2
)

// add takes in a measurement, and reports whether there have been enough for their jitter.
func (s *spell) add(r event.Range, epsilon int64) (enough bool) {
	if s.rounds++; s.rounds == 1 {
		s.common = r
	}
	s.common, s.widths = event.Range{Lo: max(s.common.Lo, r.Lo), Hi: min(s.common.Hi, r.Hi)}, clampOffset(s.widths+r.Width())
	return s.rounds >= leastSpell && (s.widths/s.rounds-s.common.Width())/s.rounds <= epsilon/roundsPerEpsilon
}

// follow takes in a measurement at a reading, and returns how far the clock's place must move.
func (c *creep) follow(r event.Range, place, reading, epsilon int64) (by int64) {
	if !c.open.add(r, epsilon) {
		return 0
	}
	trips, calm := moved(c.open.common, -place), c.open.rounds <= calmSpell
	if c.open = (spell{}); !c.drifted(trips, calm, reading, epsilon) {
		c.seems = upTo(c.seems, shift(c.trips, trips))
		if c.unlike++; !c.learned || c.unlike > oddSpells {
			c.learn(trips, reading, epsilon)
		}
		return 0
	}
	c.unlike, c.seems = 0, trips.Mid()-c.trips.Mid()
	c.hasty = c.hasty || calm && !c.slow(c.seems, epsilon/4, reading)
	if c.follows = c.follows || calm && !c.hasty && abs(c.seems) > epsilon-epsilon/4; c.follows && !c.hasty {
		by, c.seems = c.seems, 0
	}
	if abs(c.seems) <= epsilon/8 {
		c.since, c.hasty = reading, false
	}
	return by
}

// learn takes a spell's trips as those of a new path. A move of over epsilon on the last one still counts.
// Otherwise the next spell must bear them out, since this one may span the change.
func (c *creep) learn(trips event.Range, reading, epsilon int64) {
	if abs(c.seems) > epsilon {
		c.trips, c.unlike = moved(trips, -c.seems), 0
	} else {
		*c = creep{trips: trips, learned: true, since: reading, unlike: oddSpells}
	}
}

// drifted reports whether a gradual move explains a spell's trips.
func (c *creep) drifted(trips event.Range, calm bool, reading, epsilon int64) bool {
	by, leeway := trips.Mid()-c.trips.Mid(), epsilon/2
	if calm {
		leeway = epsilon / 4
	}
	return c.learned && abs(trips.Width()-c.trips.Width()) <= leeway &&
		abs(by-c.seems) <= epsilon/2+epsilon/8 && (calm || c.slow(by, leeway, reading))
}

// slow reports whether drift could have taken the clock so far from its place by a reading.
func (c *creep) slow(by, leeway, reading int64) bool {
	return abs(by) <= leeway+(reading-c.since)/driftParts
}

// suspected returns how far the clock seems to be from its place, if that is more than jitter makes it seem.
func (c *creep) suspected(epsilon int64) int64 {
	if abs(c.seems) <= epsilon/4 {
		return 0
	}
	return c.seems
}

func (c *creep) visit(codec *serial.Codec, like event.Range, time int64) {
	if serial.Ints(codec, &c.open.rounds, &c.open.widths); c.open.rounds > 0 {
		visitRange(codec, &c.open.common, like)
	}
	if codec.Bools(&c.learned, &c.follows, &c.hasty); c.learned {
		serial.Ints(codec, &c.trips.Lo, &c.trips.Hi, &c.seems, &c.unlike)
		serial.Near(codec, &c.since, time)
	}
}
