package detect

import (
	"slices"
	"time"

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
	return g.present() && !g.pending && g.begun && j.until == forever && d.sumsUpDoubts(j) && len(d.versions(g)) == 1 &&
		g.absorbed == t.After(0) && g.label >= g.Since && g.arrears == nil && g.missed == nil && !newestEvent(t).Has(track.Bad) &&
		(g.Rank == 0 && !d.watchersOf(t).left() || d.mayLapse(g))
}

// sealQuietly ends the guest's stint, once its process has left for silence.
func (d *Detector) sealQuietly(g *guest) {
	if g.Rank > 0 {
		d.lapse(g)
		return
	}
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

// mayReturnToGap reports whether a guest that was sealed quietly can read on, though its member may be back from within the gap.
func (d *Detector) mayReturnToGap(g *guest, away absence) bool {
	return !g.pending && g.rule.join.until == forever && len(d.versions(g)) == 1 && away.back >= g.label
}

// awaitsReturn reports whether a sealed guest is kept, so that its pairs stay quiet if the member comes back.
// Each round looks at every guest, so a group whose members keep dying does not keep them all.
func (g *guest) awaitsReturn() bool {
	const mostAway = 1 << 14
	j := g.rule.join
	return !g.loose && g.sealed() && g.End >= j.forgotten && j.until == forever && len(j.guests) <= len(j.rule.members)+mostAway
}

// dismissSealed gives up those guests whose processes are old enough to be forgotten.
func (d *Detector) dismissSealed(age time.Duration) {
	for j := range d.joins {
		slowest := j.slowest()
		for _, g := range j.guests {
			if g.awaitsReturn() && g.Settled <= slowest && g.track.Silence()-d.watchersOf(g.track).waited > age {
				g.abandon()
			}
		}
	}
}

// spellOutGaps gives each partner its own note, if the member is back from a label within the gap of their quiet pair.
// Where its guest goes on, the one note stays for the pairs that are still quiet.
func (d *Detector) spellOutGaps(t *track.Track, back int64) {
	w := d.watchersOf(t)
	goesOn := func(rule string) bool {
		return slices.ContainsFunc(w.guests, func(g *guest) bool { return g.rule.name == rule && len(g.absences) > 0 })
	}
	for _, whole := range w.gapsByPartner()[t] {
		for r, g := range d.openTenures {
			if r.name == whole.rule && max(back, g.since) < whole.until && !goesOn(r.name) {
				d.spellOutGap(whole, back, slices.Concat(g.members, d.departedSince(g, back-r.reach())))
			}
		}
	}
	w.gaps = slices.DeleteFunc(w.gaps, func(g gap) bool { return g.partner == t && !goesOn(g.rule) })
}

// spellOutGap does so for one note, and some partners.
func (d *Detector) spellOutGap(whole gap, back int64, partners []*track.Track) {
	t, w := whole.partner, d.watchersOf(whole.partner)
	heads := map[identity]*predicate{}
	for _, p := range d.running(t) {
		heads[p.identity()] = p
	}
	for _, other := range partners {
		until := whole.until
		if head := heads[identify(whole.rule, []string{t.Name, other.Name})]; head != nil {
			// It answers for its own time, which may begin with the partner's return.
			until = min(until, head.since)
		}
		if other != t && back < until {
			w.gaps = append(w.gaps, gap{other, whole.rule, until})
		}
	}
}

// spellOutGapsWith is spellOutGaps for the partners that get predicates though the member's guest goes on.
func (a *admission) spellOutGapsWith(r *rule, partners []*track.Track) {
	for _, whole := range a.gapsWith[a.track] {
		if whole.rule == r.name && a.since < whole.until {
			a.spellOutGap(whole, a.since, partners)
		}
	}
	a.gapsWith = a.watchersOf(a.track).gapsByPartner()
}

// keepEnded is for a pair that gets no predicate, since it is published to the end of the partner's silence. Nor may it
// be quiet, or a member that is back from within that time would have it published again.
func (a *admission) keepEnded(r *rule, partner *track.Track) {
	own, other := a.watchersOf(a.track).guestIn(r), a.watchersOf(partner).guestIn(r)
	if own != nil && other != nil && other.sealed() && own.pairs[other] == nil {
		setPair(own, other, nil)
	}
}
