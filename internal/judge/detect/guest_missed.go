package detect

import (
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// A sealed member may return with events from the time that its quiet pairs have published as a gap. Only violations are
// news there, so only the pairs that may match need a late predicate. The guest reads that time as any backlog, and a
// pair gets its late predicate when it is first alerted or raised.

// missedTime is that part of a gap. The member is back at a position and a label, and the gap ends at label until.
type missedTime struct {
	pos         uint64
	back, until int64
	// judged names the partners whose pairs have been seen to.
	judged map[string]bool
}

// noteMissed takes a quiet return to a gap that ends at a label. It leaves out the pairs that are not quiet.
func (g *guest) noteMissed(away absence, until int64, irregular []*track.Track) {
	if away.back > until {
		return
	}
	g.missed, g.unsure = &missedTime{away.pos, away.back, until, map[string]bool{}}, max(g.unsure, until+g.rule.reach())
	for other := range g.pairs {
		g.missed.judged[other.Name] = true
	}
	for _, t := range irregular {
		g.missed.judged[t.Name] = true
	}
}

// undecidedFrom returns the label from which the guest's quiet pairs may yet get verdicts.
func (g *guest) undecidedFrom() int64 {
	if g.missed != nil {
		return min(g.missed.back, g.To)
	}
	return g.To
}

// takeMissed reports whether a partner's pair has yet to judge the missed time, which the caller must then see to.
func (g *guest) takeMissed(partner *track.Track) bool {
	if g.missed == nil || g.missed.judged[partner.Name] {
		return false
	}
	g.missed.judged[partner.Name] = true
	return true
}

// judgeMissed starts the late predicates that two guests owe each other. p is their pair if that has just been raised, and nil if it has ended.
func (d *Detector) judgeMissed(a, b *guest, p *pair) {
	limit, until := uint64(math.MaxUint64), int64(math.MinInt64)
	for _, g := range [...]*guest{a, b} {
		if g.missed != nil {
			until = max(until, g.missed.until)
		}
	}
	for _, side := range [...][2]*guest{{a, b}, {b, a}} {
		if g, partner := side[0], side[1].track; g.takeMissed(partner) && (p == nil || g.missed.back <= p.mute) {
			// If both have returned, the first answers for what their returns make together.
			d.startLate(g, partner, limit, until, p)
			limit = g.missed.pos
		}
	}
}

// judgeAllMissed follows the raising of all a guest's pairs, and sees to those that have ended.
func (d *Detector) judgeAllMissed(g *guest) {
	g.rule.join.partners(g, func(other *guest) {
		if (g.missed != nil || other.missed != nil) && !quiet(g, other) {
			d.judgeMissed(g, other, nil)
		}
	})
}

// judgeMissedOf comes before the admitted process gets a predicate with a partner. That answers only for its new events.
func (a *admission) judgeMissedOf(r *rule, partner *track.Track) {
	if g := a.watchersOf(partner).guestIn(r); g != nil && g.takeMissed(a.track) && a.first > 0 {
		a.startLate(g, a.track, a.first, g.missed.until, nil)
	}
}

// startLate judges a guest's missed time against a partner's events before a position. It goes up to where p does, or else to a label.
func (d *Detector) startLate(g *guest, partner *track.Track, limit uint64, until int64, p *pair) {
	r := g.rule
	tracks := []*track.Track{g.track, partner}
	if p != nil {
		tracks = slices.Clone(p.tracks())
	} else if partner.Name < g.Name {
		slices.Reverse(tracks)
	}
	l, s := new(late), slices.Index(tracks, g.track)
	l.first[s], l.limit[s], l.limit[1-s] = g.missed.pos, math.MaxUint64, limit
	if p != nil {
		until = p.mute
	}
	if p != nil && until < r.join.until {
		until, l.deadline = l.leaveTo(p, tracks), d.store.Now()+relayPatience
	}
	var running []*predicate
	for _, slot := range d.watchersOf(g.track).slots {
		if before := d.predicates[slot]; !before.parked && before.belated() && slices.Contains(before.body.tracks(), partner) {
			running = append(running, before)
		}
	}
	d.judgeLate(l, g.track, owedTime{r, tracks, max(g.missed.back-1, r.since), min(until, r.join.until)}, running)
}

func (m *missedTime) visit(c *serial.Codec) {
	serial.Ints(c, &m.pos)
	serial.Ints(c, &m.back, &m.until)
	names := slices.Sorted(maps.Keys(m.judged))
	if serial.Slice(c, &names, c.String); c.Reading() {
		m.judged = map[string]bool{}
		for _, name := range names {
			m.judged[name] = true
		}
	}
}
