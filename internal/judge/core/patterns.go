package core

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// patterns says when a rule had each of its own. A process may first report after a change, with events from before it,
// so one that was taken out is kept for as long as the history of its time. Listed names have their seats from the start.
type patterns []datedPattern

type datedPattern struct {
	pattern string
	roles   rules.Role
	// Lo is Dawn if the rule began with it, and Hi is Dusk while it applies.
	event.Range
}

// change takes up those of a version of the rule from a label on. It reports whether any is new.
func (all *patterns) change(next *rules.Rule, at int64) (widens bool) {
	stays := map[string]bool{}
	for i := range *all {
		switch p := &(*all)[i]; {
		case p.Hi < column.Dusk:
		case p.roles == next.RolesOfPattern(p.pattern):
			stays[p.pattern] = true
		default:
			p.Hi = at
		}
	}
	for _, pattern := range next.Patterns {
		if !stays[pattern] {
			*all, widens = append(*all, datedPattern{pattern, next.RolesOfPattern(pattern), event.Range{Lo: at, Hi: column.Dusk}}), true
		}
	}
	return widens
}

// namings returns how they name a process, from the first label at which any does, as far as that lasts beyond a given one.
func (all patterns) namings(process string, after int64) (namings []kernel.Naming) {
	var matches patterns
	var dates []int64
	for _, p := range all {
		if p.Hi > after && rules.Matches(p.pattern, process) {
			matches, dates = append(matches, p), append(dates, p.Lo, p.Hi)
		}
	}
	slices.Sort(dates)
	for _, date := range dates {
		n := kernel.Naming{From: date}
		for _, p := range matches {
			if p.Lo <= date && date < p.Hi {
				n.Roles |= p.roles
			}
		}
		if date < column.Dusk {
			namings = kernel.Rename(namings, n)
		}
	}
	return namings
}

func (all patterns) match(process string) bool {
	return slices.ContainsFunc(all, func(p datedPattern) bool { return rules.Matches(p.pattern, process) })
}

func (all *patterns) visit(c *serial.Codec) {
	serial.Slice(c, (*[]datedPattern)(all), func(p *datedPattern) {
		c.String(&p.pattern)
		serial.Ints(c, &p.roles)
		serial.Ints(c, &p.Lo, &p.Hi)
	})
}
