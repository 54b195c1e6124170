package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// nouns holds the singular and the plural of each kind of fault.
var nouns = map[scenario.Kind][2]string{
	scenario.StaleRead: {"stale read", "stale reads"}, scenario.Perturb: {"perturbation", "perturbations"},
	scenario.ClockStep: {"clock step", "clock steps"}, scenario.Crash: {"crash", "crashes"}, scenario.Pause: {"pause", "pauses"},
	scenario.Delay: {"spell of delay", "spells of delay"}, scenario.Loss: {"spell of loss", "spells of loss"},
	scenario.Partition: {"partition", "partitions"},
}

// unitOf is the unit that follows one value of the swept rate.
func (c *comparison) unitOf(rate float64) string {
	if c.s.Swept < 0 {
		return "fault rate"
	}
	kind := c.s.Faults[c.s.Swept].Kind
	noun := nouns[kind][1]
	if rate == 1 {
		noun = nouns[kind][0]
	}
	if kind.Target() == "network" {
		return noun + " a second"
	}
	return noun + " a second per " + kind.Target()
}

func (c *comparison) unit() string             { return c.unitOf(0) }
func (c *comparison) rate(rate float64) string { return number(rate) + " " + c.unitOf(rate) }

func (c *comparison) answer() []string {
	l, opening := c.own, "In this scenario"
	if c.s.Swept >= 0 {
		opening = fmt.Sprintf("At %s", c.rate(l.Rate))
	}
	sentences := []string{opening + ", " + c.winner(l) + "."}
	if failures := l.Failures; failures != [2]int{} {
		sentences = append(sentences, fmt.Sprintf(
			"In %d of %d lock-free runs and %d of %[2]d locking ones, the end was not clear for %[4]v. Lock-free was in proven violation for %s of the time, and locking for %s.",
			failures[world.LockFree], c.s.Trials, failures[world.Locking], c.s.Hold,
			percent(c.violatedShare(world.LockFree)), percent(c.violatedShare(world.Locking))))
	}
	if c.s.HopRate > 0 {
		sentences = append(sentences, fmt.Sprintf("Of the %s hops a second that a tower wanted, it made %s lock-free and %s locking.",
			number(c.s.HopRate), number(c.hopRate(world.LockFree)), number(c.hopRate(world.Locking))))
	}
	if len(c.levels) > 1 {
		sentences = append(sentences, c.breakEven())
	}
	return append(sentences, c.overload()...)
}

// overload warns when messages were much slower than the scenario says, and no
// fault explains it.
func (c *comparison) overload() []string {
	n := c.s.Network
	planned, took := ms(n.Delay)+n.SlowShare*ms(n.SlowDelay), mean(c.results, messageTime)
	if took < 2*planned || slices.ContainsFunc(c.s.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.Delay || f.Kind == scenario.Pause }) {
		return nil
	}
	return []string{fmt.Sprintf("Beware: messages took %s ms where the scenario says %s ms, so this describes the machine's queues more than that network.",
		number(took), number(planned))}
}

func (c *comparison) violatedShare(mode world.Mode) float64 {
	return mean(c.own.Runs[mode], func(r *measure.Result) float64 { return r.Seen.Violated.Any.Seconds() }) / c.s.Duration.Seconds()
}

func (c *comparison) hopRate(mode world.Mode) float64 {
	hops := mean(c.own.Runs[mode], func(r *measure.Result) float64 { return float64(r.Hops) })
	return hops / c.s.Duration.Seconds() / float64(len(c.s.Graph.Names))
}

func (c *comparison) winner(l *measure.Level) string {
	winner, loser, by := world.LockFree, world.Locking, l.SpeedUp
	if by.Mid < 1 {
		winner, loser, by = loser, winner, measure.Estimate{Lo: 1 / by.Hi, Mid: 1 / by.Mid, Hi: 1 / by.Lo}
	}
	times := fmt.Sprintf("a median of %s ms against %s ms", number(l.Time[winner].Mid), number(l.Time[loser].Mid))
	interval := fmt.Sprintf("95%% interval %s to %s, from %d paired trials", number(by.Lo), number(by.Hi), c.s.Trials)
	if by.Lo == 0 && math.IsInf(by.Hi, 0) {
		interval = "too few paired trials converged for an interval"
	}
	switch never := func(m world.Mode) bool { return math.IsInf(l.Time[m].Mid, 0) }; {
	case never(winner) && never(loser):
		return fmt.Sprintf("neither mode usually converges within %v", c.s.Duration-c.s.Hold)
	case never(winner) || never(loser):
		if never(winner) {
			winner, loser = loser, winner
		}
		return fmt.Sprintf("%v converges in a median of %s ms, and %v usually does not within %v",
			winner, number(l.Time[winner].Mid), loser, c.s.Duration-c.s.Hold)
	case by.Lo > 1:
		return fmt.Sprintf("%v converges %s times sooner than %v (%s): %s", winner, number(by.Mid), loser, interval, times)
	default:
		return fmt.Sprintf("the trials do not settle which mode converges sooner: %v leads by a factor of %s (%s), with %s",
			winner, number(by.Mid), interval, times)
	}
}

func (c *comparison) breakEven() string {
	rate, found := measure.BreakEven(c.levels)
	if !found {
		return fmt.Sprintf("There is no break-even point from %s to %s %s.", number(c.levels[0].Rate), number(c.levels[len(c.levels)-1].Rate), c.unit())
	}
	ahead := world.Locking
	if c.levels[0].SpeedUp.Mid < 1 {
		ahead = world.LockFree
	}
	bracket := fmt.Sprintf("The trials place that between %s and %s.", number(rate.Lo), number(rate.Hi))
	if math.IsInf(rate.Hi, 0) {
		bracket = "Its lead is not beyond doubt at any rate that was tried."
	}
	return fmt.Sprintf("The modes break even at about %s %s, past which %v is sooner. %s", number(rate.Mid), c.unit(), ahead, bracket)
}
