package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A pattern's member that is given up on leaves each of its pairs the same gap, and then ends them. So they stay quiet.
// A predicate would have left a note of that gap, in case the member returns with events from it. One
// note stands for those of the quiet pairs, and has the process itself for its partner.

// maySealQuietly reports whether the guest has read all that its process saved, and is the only one of its rule.
func (d *Detector) maySealQuietly(g *guest) bool {
	j, t := g.rule.join, g.track
	return g.present() && !g.pending && g.begun && g.Rank == 0 && j.until == forever && d.sumsUpDoubts(j) && len(d.versions(g)) == 1 &&
		g.absorbed == t.After(0) && g.label >= g.Since && g.arrears == nil && !d.watchersOf(t).left() && !newestEvent(t).Has(track.Bad)
}

// sealQuietly ends the guest's stint, once its process has left for silence.
func (d *Detector) sealQuietly(g *guest) {
	w, end := d.watchersOf(g.track), d.lastChance(g.rule, g.track)
	g.endTrouble(g.label)
	g.addTrouble(verdict.Trouble{Range: event.Range{Lo: g.label, Hi: end}, Reason: verdict.Gap})
	g.endStint(d, newestEvent(g.track), false)
	g.End, g.Settled = end, end
	w.gaps = append(w.gaps, gap{g.track, g.rule.name, end})
	g.stir(d)
}

// sealed reports whether that is how the guest's stint ended.
func (g *guest) sealed() bool { return g.label < g.End && g.End != forever }

// spellOutGaps gives each partner its own note, if the member is back from a label within the gap of their quiet pair.
func (d *Detector) spellOutGaps(t *track.Track, back int64) {
	w := d.watchersOf(t)
	noted := w.gapsByPartner()
	for _, whole := range noted[t] {
		if back >= whole.until {
			continue
		}
		heads := map[identity]*predicate{}
		for _, p := range d.running(t) {
			heads[p.identity()] = p
		}
		for r, g := range d.openTenures {
			if r.name != whole.rule || g.since >= whole.until {
				continue
			}
			for _, other := range slices.Concat(g.members, d.departedSince(g, back-r.reach())) {
				until := whole.until
				if head := heads[identify(r.name, []string{t.Name, other.Name})]; head != nil {
					// It answers for its own time, which may begin with the partner's return.
					until = min(until, head.since)
				}
				if other != t && back < until {
					w.gaps = append(w.gaps, gap{other, r.name, until})
				}
			}
		}
	}
	w.gaps = slices.DeleteFunc(w.gaps, func(g gap) bool { return g.partner == t })
}

// keepEnded is for a pair that gets no predicate, since it is published to the end of the partner's silence. Nor may it
// be quiet, or a member that is back from within that time would have it published again.
func (a *admission) keepEnded(r *rule, partner *track.Track) {
	own, other := a.watchersOf(a.track).guestIn(r), a.watchersOf(partner).guestIn(r)
	if own != nil && other != nil && other.sealed() && own.pairs[other] == nil {
		setPair(own, other, nil)
	}
}
