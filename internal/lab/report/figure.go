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
var nouns = [scenario.Kinds][2]string{
	scenario.StaleRead: {"stale read", "stale reads"}, scenario.Perturb: {"perturbation", "perturbations"},
	scenario.ClockStep: {"clock step", "clock steps"}, scenario.Crash: {"crash", "crashes"}, scenario.Pause: {"pause", "pauses"},
	scenario.Delay: {"spell of delay", "spells of delay"}, scenario.Loss: {"spell of loss", "spells of loss"},
	scenario.Partition: {"partition", "partitions"},
}

// unit is what follows a figure's value, and a difference between two values.
type unit struct{ value, difference string }

var milliseconds, share = unit{" ms", " ms"}, unit{"%", " percentage points"}

// figure is one of the things on which the modes are compared. The answer and the
// tables word it with the same methods, so that they cannot disagree.
type figure struct {
	name string
	unit unit
	read measure.Figure
	// aside follows the figure in the answer.
	aside string
	// levels compares the modes at each rate, and own at the scenario's own.
	levels []measure.Comparison
	own    *measure.Comparison
}

const recoveryFrom = "recovery from "

// kinds lists the kinds of fault that a scenario has.
func kinds(s *scenario.Scenario) (list []scenario.Kind) {
	for _, f := range s.Faults {
		list = append(list, f.Kind)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func figures(s *scenario.Scenario, levels []measure.Level) (list []*figure) {
	own := slices.Index(s.Rates, s.OwnRate())
	add := func(name string, u unit, read measure.Figure, aside string) {
		f := &figure{name: name, unit: u, read: read, aside: aside}
		for _, l := range levels {
			f.levels = append(f.levels, l.Compare(read))
		}
		f.own = &f.levels[own]
		list = append(list, f)
	}
	add("convergence", milliseconds, measure.Convergence, "")
	for _, kind := range kinds(s) {
		add(recoveryFrom+nouns[kind][1], milliseconds, measure.RecoveryFrom(kind), mostlyHarmless(&levels[own], kind))
	}
	add("time in violation", share, measure.ViolatedShare(s.Duration), "")
	return list
}

// mostlyHarmless explains a mean recovery that is far shorter than any real one.
func mostlyHarmless(l *measure.Level, kind scenario.Kind) string {
	free, locking := measure.Total(l.Runs[world.LockFree], kind), measure.Total(l.Runs[world.Locking], kind)
	if 2*(free.Harmful+locking.Harmful) >= free.Timed+locking.Timed {
		return ""
	}
	return fmt.Sprintf(" Only %d of %d lock-free and %d of %d locking needed any recovery; the rest count as 0.", free.Harmful, free.Timed, locking.Harmful, locking.Timed)
}

func (u unit) of(v measure.Value) string {
	if v.Censored {
		return "at least " + number(v.X) + u.value
	}
	return number(v.X) + u.value
}

func (f *figure) mean(c *measure.Comparison, mode world.Mode) string {
	return f.unit.of(c.Sides[mode].Mean[measure.Likely])
}

// span is the range from the proven violations to all.
func (f *figure) span(r measure.Reading) string {
	if r[measure.All].Censored {
		return number(r[measure.Proven].X) + f.unit.value + " or more"
	}
	return number(r[measure.Proven].X) + " to " + f.unit.of(r[measure.All])
}

// outcome names the winner and its lead, or says why there is none.
func (f *figure) outcome(c *measure.Comparison) string {
	lead, free, locking := c.Lead, &c.Sides[world.LockFree], &c.Sides[world.Locking]
	switch doubt := c.Doubt(); {
	case doubt == measure.NoDoubt && math.IsInf(lead.Hi, 0):
		return fmt.Sprintf("%v is ahead by at least %s%s (95%% interval from %s)", c.Leader, number(lead.Mid), f.unit.difference, number(lead.Lo))
	case doubt == measure.NoDoubt:
		return fmt.Sprintf("%v is ahead by %s%s (95%% interval %s to %s)", c.Leader, number(lead.Mid), f.unit.difference, number(lead.Lo), number(lead.Hi))
	case doubt == measure.TooFewTrials:
		return fmt.Sprintf("no winner, as an interval needs %d trials and this has %d", measure.LeastTrials, c.Trials)
	case doubt == measure.EndedTooSoon:
		return fmt.Sprintf("no winner, as %d lock-free and %d locking runs of %d ended too soon to tell", free.Censored, locking.Censored, c.Trials)
	case doubt == measure.Stuck:
		return fmt.Sprintf("no winner, as %v never converged in %d of its runs", c.Leader, c.Sides[c.Leader].Stuck)
	case doubt == measure.RangesOverlap:
		return fmt.Sprintf("no winner, as the monitor's ranges overlap (%s lock-free, %s locking)", f.span(free.Mean), f.span(locking.Mean))
	case doubt == measure.TrulyChance:
		return fmt.Sprintf("no winner, as by the true clock %v's lead may be chance", c.Leader)
	case lead == measure.Estimate{}:
		return "no difference"
	default:
		return fmt.Sprintf("no winner, as %v's lead of %s%s may be chance (95%% interval %s to %s)",
			c.Leader, number(lead.Mid), f.unit.difference, number(lead.Lo), number(lead.Hi))
	}
}
