package detect

import (
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A member that closes and returns keeps its guest, and its pairs stay quiet. The guest remembers the earlier stints,
// since a slower partner has yet to be published through them, and a late one may prove to have overlapped them.
// A pair that is raised starts in the oldest stints that it has not finished, and sweeps on through the absences.

// mostStints bounds the earlier stints that one guest keeps for a slower partner. Half as many are kept for a late one.
const mostStints = 32

// entrance is where a stint's quiet pairs begin. They judge the time from label mute on, and the events from position first.
// Intervals from position floor on may still match, which after a quick return includes those of the stint before.
type entrance struct {
	mute         int64
	first, floor uint64
}

// absence lies between two stints. The member left at label left, and is back at a label and a position.
type absence struct {
	left, back int64
	pos        uint64
}

// noteAbsence tells the guests of a process that it has returned, and loosens those that cannot go on.
func (d *Detector) noteAbsence(t *track.Track, away absence) {
	w := d.watchersOf(t)
	for _, g := range w.guests {
		if g.Rank > 0 && !d.resumeListed(g, away) || g.Rank == 0 && !d.mayGoOn(g, away) {
			for _, each := range d.versions(g) {
				d.noteOutlasted(each, away.back)
			}
			d.loosenNamed(t, g.rule.name)
		}
	}
	for _, g := range w.guests {
		if !g.loose && g.Rank == 0 {
			g.absences = append(g.absences, away)
		}
	}
}

// mayGoOn reports whether the member was sealed quietly, or closed and came back later, and has a guest in each version of the rule that concerns it.
func (d *Detector) mayGoOn(g *guest, away absence) bool {
	r, j, w := g.rule, g.rule.join, d.watchersOf(g.track)
	if g.loose || g.missed != nil || j.registry == nil || len(g.Earlier)+len(g.absences) == mostStints {
		return false
	}
	inGap := slices.ContainsFunc(w.gaps, func(each gap) bool { return away.back < each.until })
	closed := !w.silent && !inGap && !d.givenUp[g.track] && away.back >= max(away.left-1, j.forgotten)
	sealed := w.silent && len(g.absences) == 0 && g.awaitsReturn() && d.mayReturnToGap(g, away)
	if !closed && !sealed {
		return false
	}
	for version, group := range d.openTenures {
		if version.name == r.name && away.back < group.until && (!d.joinOf(version, group) || w.guestIn(version) == nil) {
			return false
		}
	}
	unseated := func(each reader) bool { return each.rule.name == r.name && w.guestIn(each.rule) == nil }
	return !slices.ContainsFunc(w.readers, unseated)
}

// returnsQuietly lets a member's quiet pairs go on, if its guest does. It reports whether that is so.
func (a *admission) returnsQuietly(r *rule, g *tenure) bool {
	own := a.watchersOf(a.track).guestIn(r)
	if own == nil || len(own.absences) == 0 {
		return false
	}
	partners := append(a.irregularPartners(r, g), a.noteOutlasted(own, a.since)...)
	for _, t := range partners {
		// Their time so far comes first, which may all be in an older version.
		if a.raiseClosing(r.name, a.track, t) {
			a.heads = nil
		}
		if other := a.watchersOf(t).guestIn(r); other != nil && a.since > g.since && quiet(own, other) && r.join.owns(own, other) {
			a.raise(own, other, math.MinInt64)
			a.heads = nil
		}
	}
	// What is raised in this version or a newer one goes on as a predicate.
	versions := a.versions(own)
	for _, version := range versions[slices.Index(versions, own):] {
		for _, other := range slices.SortedFunc(maps.Keys(version.pairs), func(x, y *guest) int { return x.track.Index - y.track.Index }) {
			if here := a.watchersOf(other.track).guestIn(r); here != nil && a.mayMeet(r, g, here) {
				partners = append(partners, other.track)
			}
		}
	}
	partners = withoutRepeats(partners)
	away, sealed, end := own.absences[0], own.sealed(), own.End
	if own.End != forever {
		own.beginStint()
	}
	a.spellOutGapsWith(r, partners)
	if a.pairWithAll(r, g, own, partners); sealed {
		own.noteMissed(away, end, partners)
	}
	return true
}

// noteOutlasted lists those that came back just after a member that left in doubt did, but were published first. Each
// such pair has had a moment of doubt at the partner's return, and only a predicate can keep from going back before that.
func (d *Detector) noteOutlasted(own *guest, back int64) (partners []*track.Track) {
	if !own.Doubted || own.To != forever || back >= own.Settled {
		return nil
	}
	r := own.rule
	for _, gone := range d.departuresSince(back - r.reach()) {
		other := d.watchersOf(gone.track).guestIn(r)
		if _, raised := own.pairs[other]; other == nil || other == own || raised {
			continue
		}
		for i := 1; i < other.Stints(); i++ {
			if s := other.During(i); back < s.Since && s.Since < own.Settled && s.To >= min(own.Settled, s.Settled) {
				d.endings.raise(hashOf(&verdict.Predicate{Rule: r.name, Processes: r.join.name(own, other)}), s.Since)
				partners = append(partners, other.track)
			}
		}
	}
	return partners
}

// stop returns the position at which the guest's stint is known to end by a last event, if it is quiet and may leave.
func (g *guest) stop(d *Detector) uint64 {
	if len(g.absences) > 0 {
		return g.absences[0].pos
	}
	if is := &d.watchersOf(g.track).stint; g.Rank == 0 && g.rule.join.registry != nil && !g.loose && !is.silent {
		return is.stop
	}
	return math.MaxUint64
}

// beginStint takes a guest whose stint has ended past its next absence.
func (g *guest) beginStint() {
	away := g.absences[0]
	next := entrance{mute: max(away.back, g.End, g.mute), first: away.pos, floor: away.pos}
	if next.mute < g.Settled && !g.Doubted {
		next.floor = g.floor
	}
	g.absences, g.Earlier, g.entrances = g.absences[1:], append(g.Earlier, g.Stint(len(g.Earlier))), append(g.entrances, g.entrance)
	g.entrance, g.To = next, min(g.To, next.mute)
	g.Since, g.End, g.Settled, g.Doubted, g.DoubtFrom = next.mute, forever, forever, false, 0
}

// dateStint moves the start of the guest's stint up to the label that its first event has, now that it is ready.
func (g *guest) dateStint(label int64) {
	if g.To == g.Since {
		g.To = max(g.To, label)
	}
	g.Since = max(g.Since, label)
}

// spans reports whether the guest stands for the stint that ended at a label, though the member has returned since.
// One that was sealed is settled at its end, which may lie past that label.
func (g *guest) spans(left int64) bool {
	return slices.ContainsFunc(g.Earlier, func(s verdict.Stint) bool {
		return s.End+1 == left || s.End == s.Settled && s.Since <= left && left <= s.End
	}) ||
		slices.ContainsFunc(g.absences, func(away absence) bool { return away.left == left })
}

// forgetStints drops those that are too old or too many, if all partners are published past them.
func (g *guest) forgetStints(slowest int64) {
	for len(g.Earlier) > 0 && g.Earlier[0].Settled <= slowest && (g.Earlier[0].Settled < g.rule.join.forgotten || len(g.Earlier) > mostStints/2) {
		g.Earlier, g.entrances = g.Earlier[1:], g.entrances[1:]
	}
}

// during returns the guest as it is in one of its stints.
func (g *guest) during(i int) (verdict.StintView, entrance) {
	if i < len(g.entrances) {
		return g.During(i), g.entrances[i]
	}
	return g.During(i), g.entrance
}

// unfinished returns the earliest stints of two guests whose common time has yet to be published to its end, if there are any.
func unfinished(a, b *guest) (stints [2]int, found bool) {
	goesOn := func(x, y *verdict.Member) bool {
		return max(min(x.To, y.To), x.Since, y.Since) < min(x.Settled, y.Settled, a.rule.join.until)
	}
	if len(a.Earlier)+len(b.Earlier) == 0 {
		return stints, goesOn(&a.Member, &b.Member)
	}
	earliest := int64(forever)
	for i := range a.Stints() {
		x := a.During(i)
		for k := range b.Stints() {
			if y := b.During(k); goesOn(&x.Member, &y.Member) && max(x.Since, y.Since) < earliest {
				stints, earliest = [2]int{i, k}, max(x.Since, y.Since)
			}
		}
	}
	return stints, earliest != forever
}

func (g *guest) visitStints(c *serial.Codec) {
	serial.Ints(c, &g.floor)
	serial.Slice(c, &g.absences, func(away *absence) {
		serial.Ints(c, &away.left, &away.back)
		serial.Ints(c, &away.pos)
	})
	serial.Slice(c, &g.Earlier, func(s *verdict.Stint) {
		serial.Ints(c, &s.Since, &s.End, &s.Settled)
		c.Bools(&s.Doubted)
		if s.Doubted {
			serial.Near(c, &s.DoubtFrom, s.End)
		}
	})
	if c.Reading() {
		g.entrances = make([]entrance, len(g.Earlier))
	}
	for i := range g.entrances {
		serial.Ints(c, &g.entrances[i].mute)
		serial.Ints(c, &g.entrances[i].first, &g.entrances[i].floor)
	}
}
