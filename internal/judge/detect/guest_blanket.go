package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Whether a pair is skewed may depend on both its clocks, and only a predicate can tell. A group cannot afford those
// for many members. So once it is swamped, a member with a stray clock gets a blanket: a Trouble that puts all
// its quiet pairs in doubt, though some would have been clear. Pairs that may match are raised as ever, and judge for themselves.

var blanket = verdict.Trouble{Reason: verdict.Skew, Message: "a member's clock was in doubt, among too many to compare it with each partner's"}

// A guest's blanketed is uncovered while it has no blanket, and wholeRound if it is to get one for all of this round.
const uncovered, wholeRound = math.MinInt64, forever

// swampedBy reports whether so many pairs are more than a join raises for its members' troubles, which is those of one.
func (d *Detector) swampedBy(j *join, pairs int) bool {
	return d.sumsUpDoubts(j) && (d.config.swamped || d.config.EmitGroup != nil && pairs >= len(j.guests))
}

func (d *Detector) swamped(j *join) bool {
	return d.swampedBy(j, j.rule.predicates+len(j.waiting)*len(j.guests))
}

// doubtClock is doubt, for what a blanket can stand for.
func (g *guest) doubtClock(d *Detector, label int64) {
	if g.loose || g.pending || g.blanketed == uncovered && !d.swamped(g.rule.join) {
		g.doubt(label)
		return
	}
	g.blanketed, g.unsure = wholeRound, max(g.unsure, label+g.rule.reach())
}

// doubtClockFrom is doubtClock for the events that the guest has read, from one on.
func (g *guest) doubtClockFrom(d *Detector, from track.At) {
	if g.loose || g.pending || g.End != forever || g.blanketed == uncovered && !d.swamped(g.rule.join) {
		g.doubt(g.label)
		return
	}
	d.spreadBlanket(g, event.Range{Lo: min(cmp.Or(from.Prev(), from).Label(), g.label), Hi: g.label})
	g.unsure = max(g.unsure, g.label+g.rule.reach())
}

// alertSenders raises the pairs that e's early messages put in dispute, and reports whether that will do.
// It will not for a sender that may only later become a partner.
func (g *guest) alertSenders(d *Detector, e track.At) bool {
	ok := !g.loose && !g.pending && d.sumsUpDoubts(g.rule.join)
	e.EarlyStamps(g.rule.epsilon, func(s event.Stamp) {
		var sender *guest
		if t := d.store.Lookup(s.Process); t != nil && t != g.track {
			sender = d.watchersOf(t).guestIn(g.rule)
		}
		if ok = ok && sender != nil && !d.watchersOf(sender.track).left(); ok {
			d.alert(g, sender, e.Label(), math.MinInt64)
		}
	})
	return ok
}

// blanketSuffices reports whether the join finds every match around two events, whatever else is odd about them.
func (g *guest) blanketSuffices(d *Detector, prev, e track.At) bool {
	listable := func(e track.At) bool {
		_, ok := g.troubleAfter(d, e)
		return ok
	}
	return listable(e) && (!prev.OK() || listable(prev) && prev.Label() <= e.Label())
}

// cover gives the guest a blanket for the time of one of its envelopes.
func (d *Detector) cover(g *guest, clocks *skew.Envelope) {
	d.spreadBlanket(g, event.Range{Lo: clocks.From, Hi: clocks.To})
}

// exposes reports whether one of the guest's envelopes must be compared with the others'.
func (g *guest) exposes(clocks *skew.Envelope) bool {
	return !g.loose && !g.covers(event.Range{Lo: clocks.From, Hi: clocks.To})
}

// spreadBlanket puts one in place of the guest's troubles in some time. If that reaches the present, it goes on until it is lifted.
func (d *Detector) spreadBlanket(g *guest, during event.Range) {
	t, others := blanket, g.Troubles
	t.Range = event.Range{Lo: during.Lo, Hi: max(during.Hi, during.Lo+1)}
	if from, to := max(t.Lo, g.Stint(0).Since), min(t.Hi, g.To); from < to && d.config.EmitGroup != nil {
		// No round will come to this time again, but a slower partner's pair is yet to be published.
		d.emitOwnSpan(g.rule, g.Name, &verdict.Verdict{Reason: t.Reason, From: from, To: to, Message: t.Message})
	}
	if t.Hi >= g.label && g.End == forever {
		g.blanketed = max(g.blanketed, t.Hi)
		// Another trouble that goes on must not end with the blanket.
		if g.ongoing().Reason == verdict.None {
			t.Hi = forever
		}
	}
	g.Troubles = nil
	for _, before := range others {
		before.Hi = min(before.Hi, t.Lo)
		g.addTrouble(before)
	}
	g.addTrouble(t)
	for _, after := range troublesAfter(others, t.Hi) {
		g.addTrouble(after)
	}
	g.mergeTroubles()
}

// mergeTroubles makes room for more, by joining the oldest. Only the partners that have yet to pass them lose the time between.
func (g *guest) mergeTroubles() {
	for len(g.Troubles) >= mostTroubles {
		both := blanket
		both.Lo, both.Hi = g.Troubles[0].Lo, g.Troubles[1].Hi
		g.Troubles = slices.Replace(g.Troubles, 0, 2, both)
	}
}

// coverDoubted spreads the blankets that events have called for since the last round.
func (d *Detector) coverDoubted(j *join) {
	for _, g := range j.guests {
		if g.blanketed == wholeRound {
			g.blanketed = uncovered
			d.cover(g, g.clocks.Current())
		}
	}
}

// liftBlankets ends those that a round with new events has not renewed.
func (d *Detector) liftBlankets(j *join) {
	var blurred []*guest
	listed := false
	for _, g := range j.guests {
		if g.blanketed == uncovered || g.label <= g.blanketed {
			continue
		}
		if !listed {
			listed, blurred = true, slices.DeleteFunc(slices.Clone(j.guests), func(o *guest) bool {
				return o.loose || !o.begun || o.To == forever || !o.blurredAt(o.To) && !o.blurredAt(o.label)
			})
		}
		// Only the newest clocks are examined, and a blur that has since ended may have kept skew until then.
		if d.spreadBlanket(g, event.Range{Lo: g.blanketed, Hi: g.label}); !d.raiseBlurred(g, blurred) {
			continue
		}
		if g.ongoing().Message == blanket.Message {
			g.endTrouble(g.label)
		}
		g.blanketed = uncovered
	}
}

// raiseBlurred raises the pairs that may stay skewed after a guest's blanket, unless those are many. It reports whether it did.
func (d *Detector) raiseBlurred(g *guest, blurred []*guest) bool {
	own, spare := g.readBy(g.label), 4096
	var partners []*guest
	for i := 0; i < len(blurred) && len(partners) <= fewGuests && own.OK(); i++ {
		if !quiet(g, blurred[i]) || blurred[i] == g {
			continue
		}
		other := blurred[i].readBy(g.label)
		if !other.OK() {
			continue
		}
		stays := skew.MayStaySkewed(own.Clock(), other.Clock())
		if !stays && spare > 0 {
			shown, read := shownAt([2]track.At{own, other}, g.rule.epsilon, math.MinInt64)
			stays, spare = shown != nil, spare-read
		}
		if stays {
			partners = append(partners, blurred[i])
		}
	}
	if g.blurredAt(g.label) || len(partners) > fewGuests {
		return false
	}
	for _, other := range partners {
		d.alert(g, other, min(g.label, other.label), math.MinInt64)
	}
	return true
}

// readBy returns the last event by a label, of those that the guest has read.
func (g *guest) readBy(label int64) track.At {
	return g.track.At(min(g.track.LastBy(label), g.absorbed-1))
}

func (g *guest) blurredAt(label int64) bool {
	e := g.readBy(label)
	return e.OK() && e.Clock().MayHide()
}

// hadBlanket reports whether its pairs must look back for themselves when they are raised.
func (g *guest) hadBlanket() bool {
	return slices.ContainsFunc(g.Troubles, func(t verdict.Trouble) bool { return t.Message == blanket.Message })
}

// takeOverClocks gives a pair what it would have kept of the skew under a blanket. last has each side's last swept event.
func (p *pair) takeOverClocks(last [2]track.At) {
	for s, e := range last {
		p.floor[s] = p.floorAtStart(s, e, last[1-s])
	}
	p.shown, _ = shownAt(last, p.rule.epsilon, math.MinInt64)
}

// shownAt returns the skew that a pair would have kept by two events, and how many cells it read. It sweeps
// again from where neither clock was blurred. If that is many cells ago, or before a label, it begins with an estimate.
func shownAt(last [2]track.At, epsilon, since int64) (shown *skew.Shown, read int) {
	const mostCells = 256
	cells := [][2]track.At{last}
	blurred := func(e track.At) bool { return e.Clock().MayHide() || e.Clock().Coarse(epsilon) }
	for len(cells) < mostCells && (blurred(last[0]) || blurred(last[1])) {
		s := laterSide(last[0].Label(), last[1].Label())
		if last[s].Label() < since {
			break
		}
		if last[s] = last[s].Prev(); !last[s].OK() {
			break
		}
		cells = append(cells, last)
	}
	oldest := cells[len(cells)-1]
	shown = track.ShownBefore(oldest[0], oldest[1], epsilon)
	for _, cell := range slices.Backward(cells) {
		shown = shown.After(cell[0].Dated(), cell[1].Dated(), epsilon)
	}
	return shown, len(cells)
}

// covers reports whether one blanket has all of some time.
func (g *guest) covers(during event.Range) bool {
	t, _ := g.TroubleAt(during.Lo, forever)
	return t.Message == blanket.Message && during.Hi <= t.Hi && (t.Hi != forever || during.Hi <= g.blanketed)
}

// endSkewed is endClear for a pair whose skew its guests' troubles stand for. Otherwise each pair that ever matched would
// stay raised for as long as a clock is out. Its last span says that it ends, since no reader of doubts will see it clear.
func (d *Detector) endSkewed(p *pair, a, b *guest, to int64) (ended bool) {
	t, until := a.TroubleWith(&b.Member, p.at, forever)
	if t.Reason != verdict.Skew || until != forever || t.Message != blanket.Message && !d.swamped(p.rule.join) {
		return false
	}
	unseen := func(g *guest) bool { return g.missed != nil || g.irregular && p.at <= g.unsure }
	if !p.begun || !p.window || !p.recalled || p.disputes != nil || p.held != nil || p.ahead != nil || p.following() || unseen(a) || unseen(b) {
		return false
	}
	d.outOfTurn(&p.predicate, func(h *worker) {
		r, x, y := p.rule, p.track[0].At(p.next[0]-1), p.track[1].At(p.next[1]-1)
		// A match may outlast the skew.
		if ended = x.OK() && y.OK() && (!r.meets(x.Class(&r.matcher), y.Class(&r.matcher)) || !h.shares(r, x, y)); ended {
			p.coverInDoubt(h, verdict.Skew, to)
			p.settleStretches(h, false)
			p.end(h)
		}
	})
	return ended
}
