package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// hold keeps rules from deciding more, so that a change can still apply from the floor at which it began.
// A held rule is like one that has no credit: its events are filed, and its predicates queue up.
type hold struct {
	floor int64
	// exempt names the rules that judge on. The change leaves all their versions alone, so they may pass its date.
	exempt []string
}

// passed reports whether a date is too early for the coming change to withdraw what applies from it.
func (h *hold) passed(date int64) bool { return date < h.floor || date == math.MinInt64 }

// Hold stops every rule until Release.
func (d *Detector) Hold() { d.hold = &hold{floor: d.Floor()} }

// Release ends a hold.
func (d *Detector) Release() { d.hold = nil }

// Exempt lets held rules judge on, which the coming change must have as the newest rules do.
// It passes over those that an earlier change has yet to alter, since the coming one may withdraw that.
func (d *Detector) Exempt(names []string) {
	h := d.hold
	if h == nil || !h.passed(d.patience.limits[len(d.patience.limits)-1].from) {
		return
	}
	h.exempt = nil
	for _, r := range d.rules {
		settled := h.passed(r.since) && (r.join == nil || h.passed(r.join.changed)) && (r.over != rules.Neighbours || h.passed(d.edgesSince))
		if settled && slices.Contains(names, r.name) {
			h.exempt = append(h.exempt, r.name)
		}
	}
}

// Exempts reports whether any rule judges on in a hold.
func (d *Detector) Exempts() bool { return d.hold != nil && len(d.hold.exempt) > 0 }

func (d *Detector) exempt(r *rule) bool {
	return d.hold != nil && slices.Contains(d.hold.exempt, r.name)
}

func (d *Detector) held(r *rule) bool { return d.hold != nil && !d.exempt(r) }

// floorFor returns the earliest date of a change. One that alters an exempt rule is not the change that the hold was for, and ends the exemption.
func (d *Detector) floorFor(set *rules.Set) int64 {
	if !d.Exempts() {
		return d.Floor()
	}
	altered := func(r *rule) bool { return d.exempt(r) && !d.keeps(set, r) }
	if slices.ContainsFunc(d.rules, altered) {
		d.Hold()
	}
	return d.floorOf(d.held, d.hold.floor)
}

// keeps reports whether a set has a rule as it is.
func (d *Detector) keeps(set *rules.Set, r *rule) bool {
	i := r.indexIn(set)
	return i >= 0 && r.sameGroup(&set.Rules[i]) && r.pairing.graph.Equal(set.GraphOf(&set.Rules[i]))
}

func (h *hold) visit(c *serial.Codec) {
	serial.Ints(c, &h.floor)
	serial.Slice(c, &h.exempt, c.String)
}
