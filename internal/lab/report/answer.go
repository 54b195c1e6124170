package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// unitOf is the unit that follows one value of the swept rate.
func (c *comparison) unitOf(rate float64) string {
	if c.s.Swept < 0 {
		return "fault rate"
	}
	return rateUnit(c.s.Faults[c.s.Swept].Kind, rate)
}

func rateUnit(kind scenario.Kind, rate float64) string {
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

func capital(text string) string { return strings.ToUpper(text[:1]) + text[1:] }

// series joins items as a sentence would.
func series(items []string) string {
	if last := len(items) - 1; last > 0 {
		return strings.Join(items[:last], ", ") + " and " + items[last]
	}
	return strings.Join(items, "")
}

func (c *comparison) answer() []string {
	sentences := []string{c.headline()}
	for _, f := range c.figures {
		sentences = append(sentences, c.finding(f))
	}
	return slices.Concat(sentences, c.crossovers(), c.censored(), c.hops(), c.undelivered(), c.overlapped(), c.unjudged(), c.overload(), c.overrun())
}

// headline names the winners, and only those that are beyond doubt.
func (c *comparison) headline() string {
	opening := "In this scenario"
	if c.s.Swept >= 0 {
		opening = "At " + c.rate(c.own.Rate)
	}
	var claims []string
	for _, mode := range world.Modes {
		var won, faults []string
		for _, f := range c.figures {
			switch fault, isRecovery := strings.CutPrefix(f.name, recoveryFrom); {
			case !f.own.Settled() || f.own.Leader != mode:
			case isRecovery:
				faults = append(faults, fault)
			default:
				won = append(won, f.name)
			}
		}
		if faults != nil {
			won = append(won, recoveryFrom+series(faults))
		}
		if won == nil {
			continue
		}
		claims = append(claims, fmt.Sprintf("%v does better on %s", mode, series(won)))
		if won[0] == c.figures[0].name {
			slices.Reverse(claims) // convergence leads
		}
	}
	if claims == nil {
		return opening + ", the trials show no winner."
	}
	return opening + ", " + strings.Join(claims, "; ") + "."
}

func (c *comparison) finding(f *figure) string {
	if f.own.Trials == 0 {
		return fmt.Sprintf("%s: not measured, as none was delivered and over by %v, a hold before the run does.", capital(f.name), c.s.Duration-c.s.Hold)
	}
	return fmt.Sprintf("%s: %s lock-free, %s locking. %s.",
		capital(f.name), f.mean(f.own, world.LockFree), f.mean(f.own, world.Locking), capital(f.outcome(f.own))) + f.aside
}

func (c *comparison) crossovers() (sentences []string) {
	if len(c.levels) == 1 {
		return nil
	}
	for _, f := range c.figures {
		for _, x := range measure.Crossovers(f.levels) {
			sentences = append(sentences, fmt.Sprintf("The modes cross over on %s: %v is ahead at %s, and %v at %s.",
				f.name, x.Below.Leader, c.rate(x.Below.Rate), x.Above.Leader, number(x.Above.Rate)))
		}
	}
	if sentences == nil {
		return []string{fmt.Sprintf("From %s to %s %s, the trials do not establish a crossover.", number(c.s.Rates[0]), number(slices.Max(c.s.Rates)), c.unit())}
	}
	return sentences
}

// censored explains an "at least" in the answer, and what else held convergence back.
func (c *comparison) censored() (sentences []string) {
	var runs, faults [len(world.Modes)]int
	for mode, results := range c.own.Runs {
		runs[mode] = count(results, func(r *measure.Result) bool { return r.Convergence[measure.Likely].Censored })
		for kind := range scenario.Kinds {
			faults[mode] += measure.Total(results, kind).Censored
		}
	}
	if runs != [2]int{} {
		sentences = append(sentences, fmt.Sprintf("Of %d runs in each mode, %d lock-free and %d locking had not converged when they ended, after %v.",
			c.s.Trials, runs[world.LockFree], runs[world.Locking], c.s.Duration))
	}
	moving := "a tower could still move"
	if c.s.Program.KeepsMoving() {
		moving = "no tower could move"
	}
	unsettled := func(r *measure.Result) bool { return r.Unsettled > 0 }
	if free, locking := count(c.own.Runs[world.LockFree], unsettled), count(c.own.Runs[world.Locking], unsettled); free+locking > 0 {
		sentences = append(sentences, fmt.Sprintf("In %d lock-free and %d locking runs there were times with no conflict that were not legitimate: "+
			"the program said so, or %s. Convergence and recovery count those times, which come from the true states. Time in violation is the monitor's alone.", free, locking, moving))
	}
	if faults != [2]int{} {
		sentences = append(sentences, fmt.Sprintf("Recoveries still unfinished when their runs ended: %d lock-free, %d locking.", faults[world.LockFree], faults[world.Locking]))
	}
	return sentences
}

func (c *comparison) hops() []string {
	if c.s.HopRate == 0 {
		return nil
	}
	made := func(mode world.Mode) string {
		hops := mean(c.own.Runs[mode], func(r *measure.Result) float64 { return float64(r.Hops) })
		return number(hops / c.s.Duration.Seconds() / float64(len(c.s.Graph.Names)))
	}
	return []string{fmt.Sprintf("Of the %s hops a second that a tower wanted, it made %s lock-free and %s locking.",
		number(c.s.HopRate), made(world.LockFree), made(world.Locking))}
}

// undelivered owns up to the faults that never happened.
func (c *comparison) undelivered() []string {
	var missing []string
	runs := slices.Concat(c.own.Runs[:]...)
	for _, kind := range kinds(c.s) {
		planned, delivered := 0, 0
		for i := range runs {
			planned, delivered = planned+runs[i].Planned[kind], delivered+runs[i].Delivered[kind]
		}
		if delivered < planned {
			missing = append(missing, fmt.Sprintf("%d of %d %s", planned-delivered, planned, nouns[kind][1]))
		}
	}
	if missing == nil {
		return nil
	}
	return []string{fmt.Sprintf("Not delivered, over both modes: %s. %s", series(missing), whyUndelivered)}
}

const whyUndelivered = "A fault is not delivered if its target is down, a crash or pause if its process is paused, or a stale read if the run ends before the tower reads."

// overlapped warns of the recovery times that are not one fault's alone.
func (c *comparison) overlapped() []string {
	var crowded []string
	for kind := range scenario.Kinds {
		if total := measure.Total(slices.Concat(c.own.Runs[:]...), kind); 4*total.Overlapped > total.Harmful {
			crowded = append(crowded, nouns[kind][1])
		}
	}
	if crowded == nil {
		return nil
	}
	return []string{fmt.Sprintf("Beware: another fault struck during over a quarter of the recoveries from %s, so those times are not one fault's alone.", series(crowded))}
}

// unjudged warns when the monitor was blind for long enough to shape the figures.
func (c *comparison) unjudged() []string {
	blind := mean(slices.Concat(c.own.Runs[:]...), func(r *measure.Result) float64 { return r.Unjudged.Any.Seconds() / c.s.Duration.Seconds() })
	if blind < 0.01 {
		return nil
	}
	return []string{fmt.Sprintf("Beware: for %s of the time the monitor was uncertain of some edge, as it is when clocks differ by more than epsilon, or a crash loses reports. "+
		"Convergence and recovery take that time from the true states. It is not time in violation, and it widens the ranges.", percent(blind))}
}

// overload warns when messages were much slower than the scenario says, beyond
// what faults explain.
func (c *comparison) overload() []string {
	n := c.s.Network
	planned := ms(n.Delay) + n.SlowShare*ms(n.SlowDelay)
	took := mean(c.results, func(r *measure.Result) float64 { return ms(r.Transit-r.Delayed) / float64(max(r.Arrivals, 1)) })
	if took < 2*planned {
		return nil
	}
	return []string{fmt.Sprintf("Beware: faults aside, messages took %s ms where the scenario says %s ms, so this describes the machine's queues more than that network.",
		number(took), number(planned))}
}

// overrun warns when outages were much longer than the scenario says.
func (c *comparison) overrun() []string {
	planned := mean(c.results, func(r *measure.Result) float64 { return ms(r.Downtime) })
	more := mean(c.results, func(r *measure.Result) float64 { return ms(r.Overrun) })
	if 2*more <= planned {
		return nil
	}
	return []string{fmt.Sprintf("Beware: a run's crashes and pauses took %s ms where the scenario says %s ms, as this machine could not bring processes back sooner.",
		number(planned+more), number(planned))}
}
