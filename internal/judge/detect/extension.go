package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A violation is reported once. If a retrial finds that it lasted longer than readers know, only the new time is saved.

// retell offers a violation that is no news to a retrial, for any time that it adds to a published one.
func (p *predicate) retell(h *worker, intervals []verdict.Interval, proven bool, from, until int64) {
	h.verdicts = append(h.verdicts, verdict.Verdict{
		Predicate: p.name, Status: verdict.Violated, Proven: proven, From: from, Until: until, Message: verdict.AlsoHeld, Intervals: intervals,
	})
}

// retellWitness does so for one at the moment.
func (w *wide) retellWitness(h *worker, f *finding, cites []cite) {
	c := f.condition()
	if _, until := w.timesOf(cites); c.status == verdict.Violated && until-w.rule.reach() > w.moment {
		w.retell(h, h.intervalsOf(cites), c.proven, w.moment, until)
	}
}

// Conclude implements stretch.Reader.
func (s *stretches) Conclude(v *verdict.Verdict) {
	if (s.p.retries() || s.p.mayBeDisplaced()) && !s.givesUp {
		s.p.retell(s.h, s.h.copyIntervals(v.Intervals), v.Proven, v.From, v.To)
		s.h.verdicts[len(s.h.verdicts)-1].Held = v.Held
	}
}

// emitExtensions takes a retrial's violation that is not to be reported, and publishes the parts of it that no other covers.
func (d *Detector) emitExtensions(p *predicate, v *verdict.Verdict) {
	r, mark := p.rule, p.rule.markOf(v)
	searches := d.watchersOf(d.store.Lookup(v.Intervals[0].Process)).members
	var told, covering []witnessMark
	for _, old := range r.published {
		// The span that has ended one may be yet to be published.
		if old.stands && slices.ContainsFunc(searches, func(m *member) bool { return m.wide.name.ID == old.predicate && m.wide.frontier().Ongoing }) {
			old.to = forever
		}
		// A change of members leaves up to a reach between two parts of a stretch.
		touches := old.violated && old.from <= mark.to && mark.from-2*r.reach() <= old.to
		if touches {
			covering = append(covering, old)
		}
		if old.violated && old.hash == mark.hash || touches && r.duration.set {
			told = append(told, old)
		}
	}
	from, limit := v.From, p.retriesTo()
	if mark.to-r.duration.length < limit {
		// The rule's own search has only this rest, which is too short for a verdict.
		limit = mark.to
	}
	if len(told) == 0 {
		from = max(from, p.body.(*wide).retrial.unheardFrom(v))
	}
	slices.SortStableFunc(covering, func(a, b witnessMark) int { return cmp.Compare(a.from, b.from) })
	for _, next := range append(covering, witnessMark{from: mark.to}) {
		// Two searches may date one change a little apart.
		if to := min(next.from, limit); to-r.reach() > from {
			part := mark.extensionOf(v, from, to, told)
			if len(told) == 0 {
				// Nothing has told of it. Only a count's proof needs no look at who else was a member.
				part.Message, part.Proven = "", v.Proven && p.counts()
			} else if !slices.ContainsFunc(told, func(old witnessMark) bool { return old.names == mark.names }) {
				// Those who read a late joiner's verdicts have yet to hear of it.
				part.Message, told = "", append(told, r.markOf(part))
			}
			r.published = newest(append(r.published, r.markOf(part)), mostPublished)
			d.keepInOrder(p, part)
			d.config.Emit(part)
		}
		from = max(from, next.to)
	}
}

// unheardFrom returns the label from which the rule's own search lacked one of the members that a violation cites, or forever.
func (x *retrial) unheardFrom(v *verdict.Verdict) int64 {
	from := int64(forever)
	for _, in := range v.Intervals {
		for _, back := range x.byProcess[in.Process] {
			if v.From <= back.from && back.run.Incarnation <= in.Incarnation && !x.rule.duration.set {
				from = min(from, back.from)
			}
		}
	}
	return from
}

// extensionOf returns the part of the marked violation between two labels, given the marks of what has been told of it.
func (m *witnessMark) extensionOf(v *verdict.Verdict, from, to int64, told []witnessMark) *verdict.Verdict {
	part := &verdict.Verdict{Predicate: v.Predicate, Status: v.Status, From: from, Until: to, Held: v.Held, Message: verdict.AlsoHeld, Intervals: v.Intervals}
	for _, old := range told {
		part.Proven = part.Proven || v.Proven && old.proven
		switch {
		case old.names != m.names:
			// A read that selects the part may lack that verdict.
		case old.to == from:
			part.Message = verdict.WentOn
		case old.from == to && part.Message != verdict.WentOn:
			part.Message = verdict.BeganEarlier
		}
	}
	return part
}
