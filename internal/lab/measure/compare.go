package measure

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// Figure reads one number off a run, if the run has it. Less is better.
type Figure func(*Result) (reading Reading, ok bool)

// Convergence is the time from the arbitrary start to the first legitimate state.
func Convergence(r *Result) (Reading, bool) { return r.Convergence, true }

// RecoveryFrom is the mean time from the end of a fault to the next legitimate state.
func RecoveryFrom(kind scenario.Kind) Figure {
	return func(r *Result) (Reading, bool) { return r.Recovery[kind].Mean, r.Recovery[kind].Timed > 0 }
}

// ViolatedShare is the percentage of a run in which any edge was in violation.
func ViolatedShare(duration time.Duration) Figure {
	return func(r *Result) (share Reading, ok bool) {
		for view, e := range r.Violated {
			share[view].X = 100 * float64(e.Any) / float64(duration)
		}
		return share, true
	}
}

// Level holds the runs at one fault rate.
type Level struct {
	Rate float64
	// Runs holds each mode's results, paired by trial.
	Runs [len(world.Modes)][]Result
}

// Levels sorts results, which are in order of trial, by rate.
func Levels(rates []float64, results []Result) []Level {
	levels := make([]Level, len(rates))
	for i, rate := range rates {
		levels[i].Rate = rate
		for _, r := range results {
			if r.Rate == rate {
				levels[i].Runs[r.Mode] = append(levels[i].Runs[r.Mode], r)
			}
		}
	}
	return levels
}

// Comparison sets the modes side by side on one figure.
type Comparison struct {
	Rate float64
	// Trials counts those in which both modes have the figure.
	Trials int
	Sides  [len(world.Modes)]Side
	// Leader has the lower mean, and Lead is the other's mean less its own, with a 95% interval.
	Leader world.Mode
	Lead   Estimate
	// leads holds that difference for each trial, and trueLeads the same by the true clock.
	leads, trueLeads []float64
}

// Side is one mode's part in a comparison.
type Side struct {
	Mean Reading
	// Interval is that of the mean by the likely violations.
	Interval Estimate
	// Censored counts its censored runs, and Wins the trials in which it was certainly ahead.
	Censored, Wins int
	// Stuck counts its runs that never converged, whatever the figure.
	Stuck int
}

// Compare compares the modes trial by trial, by the likely violations.
func (l *Level) Compare(figure Figure) Comparison {
	c := Comparison{Rate: l.Rate}
	var readings [len(world.Modes)][]Reading
	for trial := range l.Runs[0] {
		free, hasFree := figure(&l.Runs[world.LockFree][trial])
		locking, hasLocking := figure(&l.Runs[world.Locking][trial])
		if hasFree && hasLocking {
			readings[world.LockFree], readings[world.Locking] = append(readings[world.LockFree], free), append(readings[world.Locking], locking)
			c.Trials++
		}
	}
	for _, mode := range world.Modes {
		c.Sides[mode] = side(readings[mode], readings[mode.Other()])
		for i := range l.Runs[mode] {
			if took := &l.Runs[mode][i].Convergence; took[Likely].Censored || took[True].Censored {
				c.Sides[mode].Stuck++
			}
		}
	}
	if c.Sides[world.Locking].Interval.Mid < c.Sides[world.LockFree].Interval.Mid {
		c.Leader = world.Locking
	}
	for trial, own := range readings[c.Leader] {
		other := readings[c.Leader.Other()][trial]
		c.leads, c.trueLeads = append(c.leads, other[Likely].X-own[Likely].X), append(c.trueLeads, other[True].X-own[True].X)
	}
	c.Lead = c.lead(risk)
	return c
}

func (c *Comparison) lead(risk float64) Estimate {
	// A censored run may have taken any time more, so it lifts one limit of the lead.
	lead := mean(c.leads, risk)
	if c.Sides[c.Leader].Censored > 0 {
		lead.Lo = math.Inf(-1)
	}
	if c.Sides[c.Leader.Other()].Censored > 0 {
		lead.Hi = math.Inf(1)
	}
	return lead
}

func side(own, other []Reading) (s Side) {
	values := make([]float64, len(own))
	for trial, r := range own {
		for view, v := range r {
			s.Mean[view] = s.Mean[view].plus(Value{v.X / float64(len(own)), v.Censored})
		}
		values[trial] = r[Likely].X
		if r[Likely].Censored {
			s.Censored++
		} else if r[Likely].X < other[trial][Likely].X {
			s.Wins++
		}
	}
	s.Interval = mean(values, risk)
	if s.Censored > 0 {
		s.Interval.Hi = math.Inf(1)
	}
	return s
}

// Doubt is a reason not to call the leader the winner.
type Doubt int

// The doubts. A comparison has the first that applies.
const (
	NoDoubt Doubt = iota
	TooFewTrials
	// EndedTooSoon says that runs were censored, and the interval does not lie above 0.
	EndedTooSoon
	// Chance says that the interval does not lie above 0.
	Chance
	// Stuck says that some of the leader's runs never converged.
	Stuck
	// RangesOverlap says that the range of the leader's mean is not wholly below the other's.
	RangesOverlap
	// TrulyChance says that the interval by the true clock does not lie above 0.
	TrulyChance
)

// Doubt says why there is no winner.
func (c *Comparison) Doubt() Doubt { return c.doubt(risk) }

func (c *Comparison) doubt(risk float64) Doubt {
	own, other, ahead := &c.Sides[c.Leader], &c.Sides[c.Leader.Other()], c.lead(risk).Lo > 0
	switch {
	case c.Trials < LeastTrials:
		return TooFewTrials
	case !ahead && own.Censored+other.Censored > 0:
		return EndedTooSoon
	case !ahead:
		return Chance
	case own.Stuck > 0:
		return Stuck
	case own.Mean[All].Censored || own.Mean[All].X >= other.Mean[Proven].X:
		return RangesOverlap
	case mean(c.trueLeads, risk).Lo <= 0:
		return TrulyChance
	default:
		return NoDoubt
	}
}

// Settled reports whether the leader is the winner.
func (c *Comparison) Settled() bool { return c.Doubt() == NoDoubt }

// SettledAmong is Settled for one of so many comparisons. A search of many would often
// find a winner by chance, so they share the risk of one interval between them.
func (c *Comparison) SettledAmong(comparisons int) bool {
	return c.doubt(risk/float64(comparisons)) == NoDoubt
}

// Crossover is a change of winner. It happens somewhere between the rates of two
// settled comparisons: the trials say nothing of where.
type Crossover struct{ Below, Above Comparison }

// Crossovers finds them in comparisons at rising rates.
func Crossovers(comparisons []Comparison) (found []Crossover) {
	var last *Comparison
	for _, c := range comparisons {
		if !c.SettledAmong(len(comparisons)) {
			continue
		}
		if last != nil && last.Leader != c.Leader {
			found = append(found, Crossover{*last, c})
		}
		last = &c
	}
	return found
}
