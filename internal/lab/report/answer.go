package report

import (
	"fmt"
	"math"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// unit is that of the swept rate.
func (c *comparison) unit() string {
	if c.s.Swept < 0 {
		return "fault rate"
	}
	kind := c.s.Faults[c.s.Swept].Kind
	plural := map[scenario.Kind]string{
		scenario.StaleRead: "stale reads", scenario.Perturb: "perturbations", scenario.ClockStep: "clock steps", scenario.Crash: "crashes",
		scenario.Pause: "pauses", scenario.Delay: "spells of delay", scenario.Loss: "spells of loss", scenario.Partition: "partitions",
	}[kind]
	if kind.Target() == "network" {
		return plural + " a second"
	}
	return plural + " a second per " + kind.Target()
}

func (c *comparison) answer() []string {
	l, opening := c.own, "In this scenario"
	if c.s.Swept >= 0 {
		opening = fmt.Sprintf("At %s %s", number(l.Rate), c.unit())
	}
	sentences := []string{opening + ", " + c.winner(l) + "."}
	if failures := l.Failures; failures != [2]int{} {
		sentences = append(sentences, fmt.Sprintf("Of %d runs each, %d lock-free and %d locking never stayed clear for %v. Lock-free was in proven violation for %s of the time, and locking for %s.",
			c.s.Trials, failures[world.LockFree], failures[world.Locking], c.s.Hold, percent(c.violatedShare(world.LockFree)), percent(c.violatedShare(world.Locking))))
	}
	if len(c.levels) > 1 {
		sentences = append(sentences, c.breakEven())
	}
	return sentences
}

func (c *comparison) violatedShare(mode world.Mode) float64 {
	return mean(c.own.Runs[mode], func(r *measure.Result) float64 { return r.Seen.Violated.Any.Seconds() }) / c.s.Duration.Seconds()
}

func (c *comparison) winner(l *measure.Level) string {
	winner, loser, by := world.LockFree, world.Locking, l.SpeedUp
	if by.Mid < 1 {
		winner, loser, by = loser, winner, measure.Estimate{Lo: 1 / by.Hi, Mid: 1 / by.Mid, Hi: 1 / by.Lo}
	}
	times := fmt.Sprintf("a median of %s ms against %s ms", number(l.Time[winner].Mid), number(l.Time[loser].Mid))
	interval := fmt.Sprintf("95%% interval %s to %s, from %d paired trials", number(by.Lo), number(by.Hi), c.s.Trials)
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
