package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A pending change has given an end to the predicates that it touches. If it is withdrawn, a pair
// gets a successor that carries on where it stops. The search of an `all` rule cannot be handed
// over, so its end is taken back. If it is too late for that, a new one inherits its last witness.

// cancelEnds lets the searches go on that an earlier change was to end, and that the new rules have as they were.
func (d *Detector) cancelEnds(set *rules.Set, from int64) {
	for p := range d.live {
		r := p.rule
		if _, searches := p.body.(*wide); !searches || p.belated() || p.term == forever || p.term < from || p.since > from || d.exempt(r) {
			continue
		}
		i := r.indexIn(set)
		if i < 0 || slices.ContainsFunc(d.rules, func(newer *rule) bool { return newer != r && newer.terms == r.terms }) {
			continue
		}
		if !d.reopen(p, &set.Rules[i]) {
			continue
		}
		for next := p.successor; next != nil; next = p.successor {
			p.successor, next.successor = next.successor, nil
			d.retire(next)
		}
		p.term, p.until = forever, forever
		if d.schedule(p); !slices.Contains(d.rules, r) {
			d.rules = append(d.rules, r)
		}
	}
}

// reopen gives a search's rule its group back. It reports false if the new rule has
// another group, or if the search may already have acted on its end.
func (d *Detector) reopen(p *predicate, spec *rules.Rule) bool {
	near := p.term - 2*p.rule.reach()
	isNear := func(t *track.Track) bool { return !absent(t) && t.At(t.After(0)-1).Label() >= near }
	if !p.open() {
		reopens := len(spec.Patterns) == 0 && identify(spec.Name, spec.Processes) == p.identity() && !slices.ContainsFunc(p.body.tracks(), isNear)
		if reopens && !slices.Contains(d.rules, p.rule) {
			// A checkpoint does not keep the group of a rule that is no longer the newest.
			p.rule.group = *spec
		}
		return reopens
	}
	i := slices.IndexFunc(d.tenures, func(g pastTenure) bool { return g.whole == p && !g.vacant && g.sameGroup(spec) })
	if i < 0 || slices.ContainsFunc(d.tenures[i].members, isNear) || len(d.departedSince(&d.tenures[i].tenure, near)) > 0 {
		return false
	}
	g := d.tenures[i].tenure
	if d.tenures = slices.Delete(d.tenures, i, i+1); slices.Contains(d.rules, p.rule) {
		d.closeTenure(p.rule)
	}
	p.rule.tenure = g
	return true
}

// inherit lets a search take over the violation that is going on where the one before it
// ends, if their terms and members are the same. It reports whether it has.
func (w *wide) inherit(before *wide) bool {
	at := before.until
	if !w.belated() && !w.begun {
		w.shown.pairs = before.shown.pairs
	}
	if w.belated() || w.begun || w.rule.duration.set || w.rule.terms != before.rule.terms || w.since != at || before.at < at || before.current.status != verdict.Violated {
		return false
	}
	if w.open() != before.open() || w.open() && w.roster.size != before.roster.size {
		// The witness may now be more certain.
		return false
	}
	var members []*track.Track
	for m := range w.everyone {
		if !m.optional || m.since <= at && at < m.until {
			members = append(members, m.track)
		}
	}
	if identify(w.name.Rule, names(members)) != identify(before.name.Rule, before.name.Processes) {
		return false
	}
	w.inherited, w.unended = len(members), before.unended
	if w.count != nil {
		w.count.standing = before.count.standing
	}
	return true
}

// isInherited reports whether a witness is the one that the search took over.
func (w *wide) isInherited(cites []cite) bool {
	return w.inherited == len(cites) && w.moment == w.since && w.inForce(cites) && cites[w.latest(cites)].start.Label() < w.since
}
