package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// A pair ends for two reasons, which are kept apart so that neither undoes the other. The rules, or a
// later version, set its term. A member that is given up on ends it sooner, and only until it returns.

// endBy brings a predicate's term forward to a label.
func (p *predicate) endBy(label int64) { p.term, p.until = min(p.term, label), min(p.until, label) }

// silentFrom returns the label at which a process left for silence, or forever.
func (d *Detector) silentFrom(t *track.Track) int64 {
	if is := d.watchersOf(t).stint; is.silent {
		return is.until
	}
	return forever
}

// lastChance returns the label from which nothing that opens can overlap a process that left for silence.
func (d *Detector) lastChance(r *rule, t *track.Track) int64 {
	if left := d.silentFrom(t); left != forever {
		return max(left, newestLabel(t)+r.reach()+1)
	}
	return forever
}

// bound works out where a pair ends, from its term and its members' presence.
func (d *Detector) bound(p *pair) {
	p.until = p.term
	for s, t := range p.track {
		if p.optional[s] {
			// It may have called more time a gap already, during an earlier silence.
			p.until = min(p.until, max(d.lastChance(p.rule, t), p.decidedTo()))
		}
	}
}

// rebound follows a process's leaving for silence, or its return from that, in every version of its pairs.
func (d *Detector) rebound(t *track.Track) {
	for _, head := range d.running(t) {
		before := head.until
		for p := head; p != nil; p = p.successor {
			if body, two := p.body.(*pair); two && slices.Contains(body.track[:], t) {
				d.bound(body)
			}
		}
		if head.until != before {
			d.end(head, forever)
		}
	}
}

// desertedAt returns the label at which a pair ends if neither side has more to say.
func (d *Detector) desertedAt(p *pair) int64 {
	end := p.until
	for s, t := range p.track {
		if p.optional[s] {
			end = min(end, max(d.silentFrom(t), p.decidedTo(), p.mute))
		}
	}
	return end
}

// justBefore returns the label from which to judge again a version that began at another, so as to
// sweep a return at that very label. Where the tenure begins, what is open is only matched afresh.
func justBefore(since int64, g *tenure) int64 {
	if len(g.group.Patterns) > 0 && since > g.since {
		return since - 1
	}
	return since
}

// timeOf returns a pair's time up to a label, as it would be judged again.
func (d *Detector) timeOf(p *pair, until int64) owedTime {
	return owedTime{p.rule, slices.Clone(p.tracks()), justBefore(p.since, d.tenureAt(p.rule, p.since)), until}
}

// owedBy returns the time that a retired pair leaves for a process that begins or returns late.
// That reaches past a member's leaving, as far as an opening can overlap its last interval.
func (d *Detector) owedBy(p *pair) owedTime {
	left := int64(forever)
	for s, t := range p.track {
		if p.optional[s] {
			left = min(left, d.watchersOf(t).until)
		}
	}
	owed := d.timeOf(p, p.until)
	if left != forever {
		owed.until = max(p.until, min(left+p.rule.reach(), p.term))
	}
	return owed
}

// follow makes a version take over from the one that ends where it begins.
func (p *pair) follow(before *pair) {
	if p.underWay() {
		return
	}
	if !p.begun {
		p.from, p.at = before.at, before.at
	}
	// If it ends before it has decided anything, its last span repeats the doubt.
	p.unended, p.span = before.unended, before.span
	p.carryOn(before)
	p.inheritHearsay(before)
}

// inheritHearsay takes over what the version before knew of the clocks. Only if that may not be all does p look back
// through the receivers' summaries. They keep a few of the messages, and may lose a dispute or revive one that is settled.
func (p *pair) inheritHearsay(before *pair) {
	whole := p.beginsAtEndOf(before) && p.rule.epsilon == before.rule.epsilon && before.recalled
	if whole {
		p.takePlaceOf(before)
		p.recalled, p.followed = true, true
	}
	if x := before.inquiries; whole && x != nil {
		p.inquiries = &[2]inquiry{x[before.sideOf(p, 0)], x[before.sideOf(p, 1)]}
	}
	p.shown = before.shown
	if p.track[0] != before.track[0] {
		p.shown = p.shown.Reversed()
	}
	for s, t := range before.track {
		if d := before.dispute(s); whole || d.Shows(p.rule.epsilon) {
			p.setDispute(slices.Index(p.track[:], t), d)
		}
	}
}

func (p *pair) underWay() bool { return p.hasDecided() || p.task != none || p.held != nil }

// mayCarryOn reports whether a version with the same terms has ended cleanly where p begins.
func (p *pair) mayCarryOn(before *pair) bool {
	return p.rule.judgesLike(before.rule, p.tracks()) && p.beginsAtEndOf(before) && (p.track == before.track || !p.rule.duration.set)
}

func (p *pair) beginsAtEndOf(before *pair) bool {
	return p.mute == before.until && before.begun && before.at >= before.until && before.task == none && before.held == nil && !before.looksAhead()
}

// sideOf returns p's side for one of another version's.
func (p *pair) sideOf(other *pair, s uint8) uint8 {
	return uint8(slices.Index(p.track[:], other.track[s]))
}

// takePlaceOf moves the sweep to where that of the version before has ended.
func (p *pair) takePlaceOf(before *pair) {
	for s := range uint8(len(p.track)) {
		own := p.sideOf(before, s)
		p.next[own], p.floor[own] = before.next[s], before.floor[s]
	}
	p.last, p.window, p.hearsay = p.sideOf(before, before.last), before.window, hearsay{}
	if p.ahead != nil {
		p.ahead.from = nil
	}
}

// carryOn lets a version go on from where the one before it has ended, if their terms are the
// same. A violation that lasts from the one into the other is then reported once.
func (p *pair) carryOn(before *pair) {
	if !p.mayCarryOn(before) {
		return
	}
	p.takePlaceOf(before)
	p.redo, p.current = before.redo, before.current
	if before.stretches != nil {
		p.stretches, p.progress, p.begun, p.measured = before.stretches, before.progress, true, before.measured
	}
	for i := 0; before.ahead != nil && i < len(before.ahead.judged); i++ {
		done := before.ahead.judged[i]
		p.passOver(judged{p.sideOf(before, done.side), done.to, done.against})
	}
}
