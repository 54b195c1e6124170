package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Classes are few, so chance makes those of a fixed share of all pairs meet. To raise each such pair would cost as
// the square of the group. So the two states are compared first, wherever that is cheap.

// smallState is the most bytes that a state may have for that.
const smallState = 1 << 10

// dropCollisions drops those of the intervals that own has met whose pairs are quiet, and whose states do not match it.
func (g *guest) dropCollisions(d *Detector, own *registry.Interval, met []*registry.Interval) []*registry.Interval {
	r := g.rule
	if len(met) > manyPartners || g.loose || r.leastWork > budget.LeastTurn*budget.Units(freeCost) {
		return met
	}
	dear := false
	return slices.DeleteFunc(met, func(found *registry.Interval) bool {
		other := d.watchers[found.Track].guestIn(r)
		if dear || other == nil || other.loose || g.pairs[other] != nil {
			return false
		}
		a, hasOwn := g.stateIn(own)
		b, hasOther := other.stateIn(found)
		if !hasOwn || !hasOther {
			return false
		}
		holds, cost, err := r.matcher.Evaluate(a, b)
		if dear = cost > freeCost; dear {
			r.account.Charge(budget.Units(cost))
		}
		return !holds && err == nil && !dear
	})
}

// stateIn returns the state in one of the guest's intervals, if that is small and can be told.
func (g *guest) stateIn(s *registry.Interval) (_ event.State, ok bool) {
	pos := g.absorbed - 1
	if s.Closed {
		if s.End <= s.Start {
			// Other intervals may have the same labels.
			return event.State{}, false
		}
		pos = min(pos, g.track.LastByFar(s.End-1))
	}
	e := g.track.Ready(pos)
	if !e.OK() || e.Label() < s.Start || s.Closed && e.Label() >= s.End || filedAs(g.role, e.Class(&g.rule.matcher)) != s.Class {
		return event.State{}, false
	}
	state := e.State()
	return state, len(state.Values) <= smallState && e.Opening().Label() <= s.Start
}
