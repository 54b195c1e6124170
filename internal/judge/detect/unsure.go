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

// A coarse frame whose next measurement is long in coming is judged without it, since its violations are due.
// Its clear time is not, so that stays unpublished until the measurement says whether it was skewed.

// unconfirmed is the time of a blind frame that can wait no longer, since a later verdict is due.
var unconfirmed = condition{status: verdict.Uncertain, reason: verdict.Gap, message: "a later verdict was due before a slow request's clock was confirmed"}

// exception is a part of a clear span that is in another condition.
type exception struct {
	event.Range
	condition
}

// exceptions returns those of the unpublished span by their starts, and the label from which it awaits a measurement.
func (p *predicate) exceptions(h *worker) (all []exception, awaits int64) {
	if awaits = p.at; p.span.status != verdict.Clear || p.from >= p.at || !h.store.UnsureAfter(p.from) {
		return nil, awaits
	}
	var clocks *clockExtent
	for i, t := range p.body.tracks() {
		// A count that goes on without a member waits no longer for its clock either.
		passed := p.counts() && p.body.(*wide).members[i].passed
		for _, u := range t.Unsure(p.from) {
			if u.Lo >= p.at {
				break
			}
			if u.Open && !passed {
				awaits = min(awaits, max(u.Lo, p.from))
			}
			if u.Then != nil && clocks == nil {
				clocks = p.unpublishedClocks()
			}
			switch {
			case u.Bad || u.Then != nil && clocks.skewedFrom(u.Then, p.rule.epsilon):
				all = append(all, exception{u.Range, uncertain(verdict.Skew)})
			case u.Open && u.Blind:
				all = p.appendUnconfirmed(all, u.Range)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b exception) int { return cmp.Compare(a.Lo, b.Lo) })
	return all, awaits
}

// appendUnconfirmed appends the time of a blind frame, less what a count's other members make clear.
func (p *predicate) appendUnconfirmed(all []exception, blind event.Range) []exception {
	var spared event.Range
	if p.counts() {
		spared = p.body.(*wide).count.spared
	}
	for _, r := range [...]event.Range{{Lo: blind.Lo, Hi: min(blind.Hi, spared.Lo)}, {Lo: max(blind.Lo, spared.Hi), Hi: blind.Hi}} {
		if r.Lo < r.Hi {
			all = append(all, exception{r, unconfirmed})
		}
	}
	return all
}

// noteSpared records whether a sweep over blind frames falls short even if every unconfirmed member counts in full.
func (s *countSweep) noteSpared(h *worker) {
	w := s.wide
	blind := func(m *member) bool {
		return slices.ContainsFunc(m.track.Unsure(s.from), func(u track.Unsure) bool { return u.Open && u.Blind && u.Lo < s.to })
	}
	if !h.store.UnsureAfter(s.from) || !slices.ContainsFunc(w.members, blind) {
		return
	}
	total, parts := s.missing, s.parts
	for i, m := range w.members {
		most := 0.0
		for ; len(parts) > 0 && int(parts[0].member) == i; parts = parts[1:] {
			most = max(most, parts[0].most)
		}
		if len(m.track.Unsure(s.from-w.rule.reach())) > 0 {
			most = s.heaviest
		}
		total += most
	}
	switch spared := &w.count.spared; {
	case s.suffices(total):
		spared.Hi = min(spared.Hi, s.from)
	case spared.Lo <= s.from && s.from <= spared.Hi:
		spared.Hi = s.to
	default:
		*spared = event.Range{Lo: s.from, Hi: s.to}
	}
}

// clockExtent joins several clocks' skew.Clock.Extent.
type clockExtent struct{ high, low int64 }

func (x *clockExtent) add(c *skew.Clock, epsilon int64) {
	high, low := c.ExtentBesideClaims(epsilon)
	x.high, x.low = max(x.high, high), min(x.low, low)
}

func (x *clockExtent) skewedFrom(c *skew.Clock, epsilon int64) bool {
	high, low := c.ExtentBesideClaims(epsilon)
	return high-x.low > epsilon || x.high-low > epsilon
}

// unpublishedClocks sums up p's clocks at both ends of its unpublished span, and their measurements that came late for it.
func (p *predicate) unpublishedClocks() *clockExtent {
	x := &clockExtent{math.MinInt64, math.MaxInt64}
	for _, t := range p.body.tracks() {
		for _, label := range [...]int64{p.from, p.at} {
			if e := t.Ready(t.LastBy(label)); e.OK() {
				x.add(e.Clock(), p.rule.epsilon)
			}
		}
		for _, u := range t.Unsure(p.from) {
			if u.Then != nil && u.Lo < p.at {
				x.add(u.Then, p.rule.epsilon)
			}
		}
	}
	return x
}

// sureTo returns the label up to which the guest's quiet pairs await no measurement.
func (g *guest) sureTo() int64 {
	unsure := g.track.Unsure(g.To)
	if i := slices.IndexFunc(unsure, func(u track.Unsure) bool { return u.Open }); i >= 0 {
		return max(unsure[i].Lo, g.To)
	}
	return forever
}

// doubtUnsure has a guest's pairs publish for themselves, if their clear time may have exceptions.
func (d *Detector) doubtUnsure(g *guest) {
	for _, u := range g.track.Unsure(g.To) {
		switch j := g.rule.join; {
		case g.loose || g.pending || g.covers(u.Range) || !u.Bad && (u.Then == nil || !j.mayClash(&u)):
		case d.swamped(j):
			d.spreadBlanket(g, event.Range{Lo: u.Lo, Hi: min(u.Hi, g.label)})
		default:
			d.loosenInTurn(g.track)
		}
	}
}

// mayClash reports whether a late measurement may show skew against any guest.
func (j *join) mayClash(u *track.Unsure) bool {
	v := skew.Envelope{}
	if !v.Include(u.Then, u.Lo, j.rule.epsilon) {
		return true
	}
	v.To = u.Hi
	return j.clocks.ClashWith(&v, j.rule.epsilon)
}
