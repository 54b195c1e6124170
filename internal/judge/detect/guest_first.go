package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A pattern's first few members are loose, since its group may stay small. If thousands start together, each of
// those would get a predicate with all the rest. So as the group outgrows them, they begin again as quiet guests.

// outgrown is the size at which they do. In a group that stops short of it, review is soon enough.
const outgrown = 2 * fewGuests

// quietenFirst does so for those that have little to read again. Their pairs so far stay raised.
func (d *Detector) quietenFirst(r *rule) {
	j := r.join
	for _, g := range slices.Clone(j.irregular) {
		if !d.mayBeginAgain(g) {
			continue
		}
		j.irregular = slices.DeleteFunc(j.irregular, func(each *guest) bool { return each == g })
		fresh := newGuest(r)
		fresh.track, fresh.Name, fresh.Place, fresh.pairs, g.pairs = g.track, g.Name, g.Place, g.pairs, nil
		d.unseatGuest(g)
		j.tidyDeferred()
		*g = *fresh
		d.seat(g)
		w := d.watchersOf(g.track)
		g.startQuiet(w.pairedFrom(&r.tenure), w.first)
		g.absorb(d)
	}
}

// mayBeginAgain reports whether a guest has been loose all along, and only because its group was small.
func (d *Detector) mayBeginAgain(g *guest) bool {
	r, t, w := g.rule, g.track, d.watchersOf(g.track)
	if !g.loose || g.Since != math.MinInt64 || g.Rank > 0 || !r.join.admits(g) {
		return false
	}
	if !w.afresh(r) || w.left() || w.contestedUntil > 0 || t.Closed() || t.Oldest() > w.first || t.After(w.first) > event.KeyEvents {
		return false
	}
	otherVersion := func(each reader) bool { return each.rule != r && each.rule.name == r.name }
	return w.since >= max(d.judgedUntil(t.Name), r.join.forgotten, r.join.changed) && !slices.ContainsFunc(w.readers, otherVersion)
}
