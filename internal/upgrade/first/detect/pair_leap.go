package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// fewGuests is the size of group up to which each frame may as well wake every pair.
const fewGuests = 16

// listing is what a pair knows from its rule's registry.
type listing struct {
	guests [2]*guest
	// Intervals that may match open between these labels, both included.
	from, to int64
}

func (l *listing) alert(label int64) { l.from, l.to = min(l.from, label), max(l.to, label) }

// list makes a pair that starts to run rely on its rule's registry, if there is one,
// for the events that are yet to come.
func (d *Detector) list(p *predicate) {
	body, ok := p.body.(*pair)
	if !ok || p.rule.registry == nil {
		return
	}
	l := &listing{from: math.MinInt64, to: math.MinInt64}
	body.listing = l
	d.introduce(body)
	for _, g := range l.guests {
		g.absorb(d)
		l.to = max(l.to, g.label)
	}
}

func (d *Detector) introduce(p *pair) {
	for s, t := range p.track {
		g := d.guestOf(p.rule, t)
		p.listing.guests[s], g.pairs[int32(p.track[1-s].Index)] = g, p
	}
}

// leap passes, without reading them, over the events in which the registry and the
// guests show that step would find nothing. It changes no verdict. It reports whether
// it did, which it does only if that gains more than the given time.
func (p *pair) leap(h *hand, least int64) bool {
	l := p.listing
	a, b := l.guests[0], l.guests[1]
	to := min(a.label, b.label, l.from, p.until)
	if !p.steady() || p.task != none || p.redo != none || p.current.status != verdict.Clear || p.fold != nil ||
		to <= p.at+least || p.at <= max(a.unsure, b.unsure) {
		return false
	}
	to, agreement := agreeUntil(a.eras, b.eras, p.at-p.rule.reach(), to, p.rule.epsilon)
	if to <= p.at+least {
		return false
	}
	var last [2]int64
	for s, t := range p.track {
		p.next[s], last[s] = t.PassSteady(p.next[s], to-1)
	}
	p.coverSwept(h, last[0], last[1], agreement)
	return true
}

// leapOn leaps again, once the pair has read its way past an alert or a poor clock.
func (p *pair) leapOn(h *hand, c *cursor) {
	if p.listing == nil || !p.steady() {
		return
	}
	if p.rests(c); p.leap(h, p.rule.reach()) {
		p.moveTo(c, 0, p.next[0])
		p.moveTo(c, 1, p.next[1])
	}
}

// rests reports whether the pair has swept all that the registry alerted it to, and
// then ends the alert. One that was listed before any event has nothing to sweep either.
func (p *pair) rests(c *cursor) bool {
	if l, last := p.listing, c.prev[p.last]; last.OK() && last.Label() > l.to {
		l.from, l.to = math.MaxInt64, math.MinInt64
	}
	return p.listing.to == math.MinInt64
}
