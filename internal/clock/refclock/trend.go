package refclock

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// A trend keeps the quickest trip each way of each of its periods. Periods start short,
	// so that a rate is soon known, and double until they cover about half a minute.
	maxPeriods                 = 16
	firstPeriod, longestPeriod = int64(125 * time.Millisecond), int64(2 * time.Second)
	// rateSteps of bisection find a rate to under 0.01 ppm.
	rateSteps = 18
	// usualRate is about the most by which two machines' steady clocks differ.
	usualRate = 50e-6
	// trendReach is how long before its first trips a trend still holds.
	trendReach = int64(time.Second)
)

// sample is a far clock minus a near one, at a time on the near one, with a trip's delay in it.
type sample struct{ at, offset int64 }

// trips holds two samples. The trip out makes the offset seem too high, and the trip back too low.
type trips struct{ out, back sample }

// trend estimates a far clock minus a near one. It is the middle of the widest straight
// band that passes between the samples of the two directions. Delay only moves a sample
// away from that band, so the error is half the difference between the quickest trips.
// The zero value knows nothing.
type trend struct {
	periods []trips
	// The newest period lasts for period, until end.
	period, end int64
	// band is the band at the time origin, and rate its slope.
	band   event.Range
	origin int64
	rate   float64
	// noise is how much slower the quickest trips of most periods are than the best period's.
	noise int64
}

// level is a sample's offset, moved to the origin at the given rate.
func (t *trend) level(s sample, rate float64) int64 {
	return s.offset - int64(float64(s.at-t.origin)*rate)
}

// at returns the estimate for a time on the near clock.
func (t *trend) at(now int64) int64 { return t.band.Mid() + int64(float64(now-t.origin)*t.rate) }

// reaches reports whether the trend has an estimate for a time.
func (t *trend) reaches(at int64) bool {
	return len(t.periods) > 0 && at >= t.periods[0].out.at-t.period-trendReach
}

// add takes in the newest trip each way.
func (t *trend) add(x trips, drift Drift) {
	outside := t.level(x.out, t.rate) < t.band.Lo || t.level(x.back, t.rate) > t.band.Hi
	if len(t.periods) == 0 || outside && t.contradicts(x, drift) {
		*t = trend{periods: t.periods[:0], period: firstPeriod, end: x.out.at}
	}
	if x.out.at >= t.end {
		t.makeRoom()
		t.periods, t.end = append(t.periods, x), x.out.at+t.period
	} else {
		newest := &t.periods[len(t.periods)-1]
		best := t.quicker(*newest, x)
		if best == *newest {
			return
		}
		*newest = best
	}
	t.fit(drift)
}

// contradicts reports whether no lawful rate explains x, as when a clock has stood still.
func (t *trend) contradicts(x trips, drift Drift) bool {
	crosses := func(out, back sample) bool { return back.offset-out.offset > drift.gain(out.at-back.at) }
	return slices.ContainsFunc(t.periods, func(p trips) bool { return crosses(x.out, p.back) || crosses(p.out, x.back) })
}

func (t *trend) quicker(a, b trips) trips {
	if t.level(b.out, t.rate) < t.level(a.out, t.rate) {
		a.out = b.out
	}
	if t.level(b.back, t.rate) > t.level(a.back, t.rate) {
		a.back = b.back
	}
	return a
}

func (t *trend) makeRoom() {
	switch {
	case len(t.periods) < maxPeriods:
	case t.period >= longestPeriod:
		t.periods = slices.Delete(t.periods, 0, 1)
	default:
		for i := range maxPeriods / 2 {
			t.periods[i] = t.quicker(t.periods[2*i], t.periods[2*i+1])
		}
		t.periods, t.period = t.periods[:maxPeriods/2], 2*t.period
	}
}

// quickest returns the samples that limit the band at a rate.
func (t *trend) quickest(rate float64) (limits trips, band event.Range) {
	for i, p := range t.periods {
		if hi := t.level(p.out, rate); i == 0 || hi < band.Hi {
			limits.out, band.Hi = p.out, hi
		}
		if lo := t.level(p.back, rate); i == 0 || lo > band.Lo {
			limits.back, band.Lo = p.back, lo
		}
	}
	return limits, band
}

// fit turns the band for as long as that widens it. A turn widens it in proportion to the time
// between its two limiting samples. Under one period that is mere chance, and the rate stays low.
func (t *trend) fit(drift Drift) {
	t.origin = t.periods[len(t.periods)-1].out.at
	t.rate = 0
	for i, step := 0, float64(drift)/2; i < rateSteps; i, step = i+1, step/2 {
		limits, _ := t.quickest(t.rate)
		lever := limits.back.at - limits.out.at
		if t.rate > 0 {
			lever -= t.period
		} else {
			lever += t.period
		}
		if lever > 0 {
			t.rate += step
		} else {
			t.rate -= step
		}
	}
	// Two lucky trips among slow ones would allow any rate. Where noise
	// hides the rates that clocks usually have, only a far greater one counts.
	t.noise = t.spread()
	hidden := float64(t.noise) / float64(t.origin-t.periods[0].out.at+1)
	if hidden > usualRate && math.Abs(t.rate) < 2*hidden {
		t.rate = 0
	}
	_, t.band = t.quickest(t.rate)
}

func (t *trend) spread() int64 {
	var store [maxPeriods]int64
	roundTrips := store[:len(t.periods)]
	for i, p := range t.periods {
		roundTrips[i] = t.level(p.out, t.rate) - t.level(p.back, t.rate)
	}
	return median(roundTrips) - slices.Min(roundTrips)
}
