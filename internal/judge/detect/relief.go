package detect

import (
	"cmp"
	"math"
	"slices"
)

// A pair cannot dissolve while one of its guests is pending. So loosening alone would leave a full
// rule full: its pairs wait for the pending guests, and those wait for room. There, a guest whose
// doubt is over is relieved instead. It leaves its pairs with the pending guests to their turns,
// and so raises only pairs that can dissolve again.

// recovered reports whether a guest is pending only for what is past.
func (g *guest) recovered() bool {
	return g.pending && g.End == forever && g.label > g.unsure && g.missed == nil
}

// answersFor reports whether g's turn will raise their quiet pair from where it is published
// now, however far the other is published meanwhile.
func (g *guest) answersFor(other *guest) bool {
	return g.pending && g.To <= other.To && other.missed == nil
}

// reserve is how many predicates a full rule may add to relieve its guests.
func (j *join) reserve() int { return max(j.room/8, 2*len(j.guests)) }

// relieves reports whether a full rule can relieve its first pending guest.
func (j *join) relieves() bool {
	return j.waiting[0].recovered() && j.rule.predicates < j.room+j.reserve()
}

// unjam relieves one guest if the reserve has gone to pairs whose guests fell into doubt again.
// All the other pending guests must answer for it, so that it adds no such pair.
func (d *Detector) unjam(j *join) {
	const mostReserves = 4
	if !j.full() || len(j.waiting) == 0 || j.relieves() || j.rule.predicates >= j.room+mostReserves*j.reserve() {
		return
	}
	first, free := j.waiting[0], j.rule.predicates
	for _, g := range j.waiting {
		if !first.recovered() || !g.answersFor(first) {
			return
		}
		for other, p := range g.pairs {
			if p != nil && (!other.pending || g.track.Index < other.track.Index) {
				free--
			}
		}
	}
	if free < j.reserve() {
		d.relieve(j)
	}
}

// orderForRelief puts the recovered guests first, each before those that answer for it.
func (j *join) orderForRelief() {
	rank := func(g *guest) int64 {
		if g.recovered() {
			return g.To
		}
		return math.MinInt64
	}
	slices.SortStableFunc(j.waiting, func(a, b *guest) int { return cmp.Compare(rank(b), rank(a)) })
}

// relieve ends the wait of the first pending guest, and returns the work that it took.
func (d *Detector) relieve(j *join) (work int) {
	g := j.waiting[0]
	j.partners(g, func(other *guest) {
		if quiet(g, other) && !other.answersFor(g) {
			d.raise(g, other, math.MinInt64)
			work += raiseWork
		}
	})
	g.pending, j.waiting, j.swept = false, j.waiting[1:], 0
	j.noteIrregular(g)
	return work + len(j.guests)
}

// regularFrom returns the label after which a guest that is not loose may have a quiet pair with a new member.
func (g *guest) regularFrom() int64 { return max(g.Stint(0).Since, g.unsure) }
