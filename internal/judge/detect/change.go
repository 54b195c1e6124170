package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// SetRules replaces the rules from the given time on, or from just after all
// that is decided if that is later, and returns the time that it used.
// Predicates that the change does not touch carry on undisturbed. An earlier
// change that was to apply from a later time is withdrawn.
func (d *Detector) SetRules(set *rules.Set, from int64) (effective int64) {
	from = max(from, d.floorFor(set))
	d.change(set, from, from)
	return from
}

// SetMissedRules is SetRules for a change whose date may have been passed. A rule that it adds contradicts
// no verdict, and so applies from that date, as far as the events were read under its epsilon.
func (d *Detector) SetMissedRules(set *rules.Set, date int64) (effective int64) {
	from := max(date, d.floorFor(set))
	if slices.ContainsFunc(d.rules, func(r *rule) bool { return r.epsilon != int64(set.Epsilon) }) {
		date = from
	}
	d.change(set, from, min(max(date, d.from), from))
	return from
}

// change applies the rules that have new names from label added, and the rest from another.
func (d *Detector) change(set *rules.Set, from, added int64) {
	// A failure of History is kept, and Step reports it.
	_ = d.store.Guard(func() {
		d.cancelEnds(set, from)
		d.prepareJoins(set, from)
		kept := d.plan(set, from).kept
		d.withdraw(from, kept)
		d.install(set, from, added)
		d.refitLate(from, kept)
	})
}

// Floor returns the time just after all that is decided.
func (d *Detector) Floor() int64 {
	floor := d.floorOf(func(*rule) bool { return true }, d.retiredAt)
	if d.hold != nil {
		return max(floor, d.hold.floor)
	}
	return floor
}

// floorOf raises a floor to just after all that some rules' live predicates have decided.
func (d *Detector) floorOf(counts func(*rule) bool, floor int64) int64 {
	for p := range d.live {
		if !counts(p.rule) {
			continue
		}
		if p.hasDecided() {
			floor = max(floor, p.at+1)
		}
		if l, ok := p.body.(*late); ok && l.resumes && l.begun {
			// It may have passed over a violation that lasts, which the pair's present version must then report.
			floor = max(floor, l.gapEnd())
		}
	}
	for j := range d.joins {
		if counts(j.rule) {
			floor = max(floor, j.decided+1)
		}
	}
	return floor
}

// hasDecided reports whether p has decided the time up to p.at, and does not merely
// stand there waiting for its rules to apply.
func (p *predicate) hasDecided() bool { return p.begun && (p.advanced || p.at != p.since) }

// decidedTo returns the label up to which p has decided anything.
func (p *predicate) decidedTo() int64 {
	if p.hasDecided() {
		return p.at
	}
	return math.MinInt64
}

// withdraw removes the predicates that were to start after the given time, and ends
// there those that were to make way for them. The change will not make those of the kept rules again.
func (d *Detector) withdraw(from int64, kept map[*rule]bool) {
	// Where a late predicate ends depends on its pair's new version, so refitLate sees to that.
	spared := func(p *predicate) bool { return kept[p.rule] || p.resumesFrom(from) }
	for p := range d.live {
		if next := p.successor; next != nil && next.since > from && !spared(next) {
			p.successor = nil
		}
	}
	for p := range d.live {
		if p.since > from && !spared(p) {
			d.retire(p)
		}
	}
	for p := range d.live {
		if p.term != forever && !spared(p) {
			d.end(p, from)
		}
	}
}
