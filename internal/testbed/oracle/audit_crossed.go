package oracle

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// checkUnbroken lets no clear span begin at a date for which the condition held at every true time that it can stand for.
// No one violation need be that long.
func (a *audit) checkUnbroken() {
	columns, most := a.columns(), Epsilon
	for _, e := range a.Events {
		most = max(most, abs(e.skew()))
	}
	for _, v := range a.verdicts {
		if v.Status != verdict.Clear || v.From == v.To {
			continue
		}
		from, to := v.From-most, v.From+most
		if a.Doubting {
			// Each end may be wrong by epsilon, but however short the span is, it must stand for some lapse.
			inset := min(a.epsilon, (v.To-v.From)/2)
			from, to = from+inset, to+inset
		} else if a.slack == 0 && !a.late {
			if closed, opened, crossed := crossedAt(columns, v.From); crossed {
				from, to = closed, opened
			}
		}
		if a.heldThroughout(columns, from, to) {
			a.failf("unbroken violation is clear", "%s, but the condition held from %s to %s", Describe(v), show(from), show(to))
		}
	}
}

func (a *audit) columns() (columns [][]interval) {
	for _, process := range a.processes {
		columns = append(columns, a.intervals(process))
	}
	return columns
}

// crossedAt reports whether saved messages set apart the intervals that are open at a reading.
// It returns the true times of their first close and their last opening.
func crossedAt(columns [][]interval, reading int64) (closed, opened int64, crossed bool) {
	var open []interval
	for _, column := range columns {
		i := slices.IndexFunc(column, func(v interval) bool { return v.start() <= reading && reading < v.end() })
		if i < 0 {
			return 0, 0, false
		}
		open = append(open, column[i])
	}
	closed = math.MaxInt64
	for _, x := range open {
		closed, opened = min(closed, x.close().True), max(opened, x.open().True)
		crossed = crossed || slices.ContainsFunc(open, func(y interval) bool { return y.open().known.includes(x.close()) })
	}
	return closed, opened, crossed
}

// heldThroughout reports whether all states are known from before one true time until after another,
// and satisfy the condition in every order that saved messages allow.
func (a *audit) heldThroughout(columns [][]interval, from, to int64) bool {
	var during [][]interval
	for _, column := range columns {
		first := slices.IndexFunc(column, func(v interval) bool { return v.close().True >= from })
		last := slices.IndexFunc(column, func(v interval) bool { return v.close().True > to })
		if last < 0 || column[first].open().True >= from {
			return false
		}
		own := column[first : last+1]
		for i, v := range own {
			if !a.allows(v.open().channel) || i > 0 && own[i-1].close() != v.open() {
				return false
			}
		}
		during = append(during, own)
	}
	return a.wide() || !slices.ContainsFunc(during[0], func(x interval) bool {
		return slices.ContainsFunc(during[1], func(y interval) bool {
			apart := x.open().known.includes(y.close()) || y.open().known.includes(x.close())
			return !apart && !a.holds([]int{x.open().channel, y.open().channel})
		})
	})
}

// spansCrossing reports whether a span lies between the dates of changes that messages or bounds order the other way round,
// and that each lead from one violation to another.
func (a *audit) spansCrossing(v verdict.Verdict, candidates []*candidate) bool {
	opens, closes := map[*Event]bool{}, map[*Event]bool{}
	for _, c := range candidates {
		for _, own := range c.intervals {
			// A stream may end before the states that follow the changes have met.
			if c.violation != no || c.relayed || a.Doubting {
				opens[own.open()], closes[own.close()] = true, true
			}
		}
	}
	changes := slices.DeleteFunc(slices.Clone(a.Events), func(e *Event) bool { return !opens[e] || !closes[e] })
	var crossings []event.Range
	for i, first := range changes {
		for _, second := range changes[i+1:] {
			between := event.Range{Lo: second.Time - a.slack, Hi: first.Time + a.slack}
			if between.Lo < between.Hi && first.Process != second.Process && (second.whole.includes(first) || a.endedBefore(interval{first}, second) != no) {
				crossings = append(crossings, between)
			}
		}
	}
	return v.Message == verdict.Crossed && slices.ContainsFunc(union(crossings, 0), func(r event.Range) bool { return r.Lo <= v.From && v.To <= r.Hi })
}

// spansViolation reports whether a pair's condition truly held for all of a short span, as one of its members' clocks dates that.
func (a *audit) spansViolation(v verdict.Verdict) bool {
	columns := a.columns()
	return !a.wide() && v.Message == verdict.Crossed && v.To-v.From <= a.epsilon+a.slack && slices.ContainsFunc(slices.Concat(columns...), func(own interval) bool {
		ahead := own.open().skew()
		return own.start() <= v.From && v.From <= own.end() && a.heldThroughout(columns, v.From-ahead, v.To-ahead-1)
	})
}

// joinsViolations reports whether a span lies between one violation's end and the start of the next one or of a doubt,
// within epsilon, where the states in force by the readings satisfy a rule over all and only messages set them apart.
func (a *audit) joinsViolations(v verdict.Verdict, candidates []*candidate) bool {
	columns := a.columns()
	fails := func(own interval) bool {
		return own.start() <= v.From && v.From < own.end() && !a.allows(own.open().channel)
	}
	ends := func(c *candidate) bool {
		return c.violation != no && abs(max(c.earliestEnd, c.latestStart+1)-v.From) <= a.slack
	}
	follows := func(c *candidate) bool {
		return c.violation != no && v.To-a.slack <= c.latestStart && c.latestStart <= v.From+a.epsilon
	}
	doubts := func(o verdict.Verdict) bool {
		return o.Status == verdict.Uncertain && o.Message != verdict.Crossed && o.From == v.To && v.To <= v.From+a.epsilon+a.slack
	}
	_, _, crossed := crossedAt(columns, v.From)
	return a.wide() && v.Message == verdict.Crossed && crossed && !slices.ContainsFunc(slices.Concat(columns...), fails) &&
		slices.ContainsFunc(candidates, ends) && (slices.ContainsFunc(candidates, follows) || slices.ContainsFunc(a.verdicts, doubts))
}
