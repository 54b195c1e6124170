package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// seam is a published witness that adjoins a doubt, began by the end of a debt, outlasts a relay's wait, or follows a member's end, so that a pass may find it again.
type seam struct {
	event.Range
	// cited is a hash of its intervals, or 0 if it stands for a doubt.
	cited  uint64
	proven bool
	// resumes says that the main pass may take it up again. After a skew window or a change of members it reports it anew.
	resumes bool
}

func seamOf(v *verdict.Verdict) seam {
	return seam{event.Range{Lo: v.From, Hi: max(v.To, v.Until)}, hashOf(v.Intervals), v.Proven, v.Late()}
}

// mostSeams bounds them. One that is forgotten is reported again.
const mostSeams = 64

func (r *rule) keepSeam(s seam) {
	r.seams = slices.DeleteFunc(r.seams, func(o seam) bool { return o.cited == s.cited && o.proven == s.proven })
	r.seams = append(r.seams[max(len(r.seams)+1-mostSeams, 0):], s)
}

// keepHeld notes the witnesses that have waited for a relay. They come last in a run, and the pass has found those too that still stand.
func (r *rule) keepHeld(p *pass, verdicts []verdict.Verdict) {
	for i := range verdicts {
		if v := &verdicts[i]; v.Rule != p.name && !p.late && !r.Lasts && v.Until > v.From+1 {
			// Its wait for a proof is over, so one that comes now makes no new violation.
			held := seamOf(v)
			held.proven = true
			r.keepSeam(held)
		}
	}
}

// joinSeams takes a pass's new verdicts. One whose witness is published already becomes an extension of that.
func (r *rule) joinSeams(p *pass, verdicts []verdict.Verdict) {
	r.keepHeld(p, verdicts)
	for i := range verdicts {
		v := &verdicts[i]
		own := seamOf(v)
		owedUntil := func(s standing) bool {
			return slices.ContainsFunc(s.owed, func(owed event.Range) bool { return owed.Hi == v.Until })
		}
		switch known := slices.IndexFunc(r.seams, own.repeats); {
		case v.Rule != p.name:
			if v.Status == verdict.Violated && r.followsEnd(v.From) {
				r.keepSeam(own)
			}
		case v.Status == verdict.Uncertain && !v.Crosses():
			if before := r.newest; before.cited != 0 {
				before.Hi, before.resumes = v.From, v.Reason != verdict.Skew || r.fellSilent(v.From)
				r.keepSeam(before)
			}
			r.newest = own
		case v.Status != verdict.Violated:
			r.newest = seam{}
		case !p.late:
			if before := r.newest; before.cited != 0 && r.fellSilent(v.From) {
				before.Hi, before.resumes = v.From, true
				r.keepSeam(before)
			}
			if !r.Lasts && slices.ContainsFunc(r.seams, func(s seam) bool { return own.repeats(s) && s.resumes }) {
				v.Message = verdict.Resumed
			} else if r.newest.cited == 0 && r.newest.Hi == v.From || r.followsEnd(v.From) || r.owesAfter(past.Began(v)-r.mostReach()) {
				r.keepSeam(own)
			}
			r.newest = own
		case known >= 0:
			v.Message = r.seams[known].extend(own.Range)
			r.renew(&r.seams[known], v)
		case slices.ContainsFunc(p.members, owedUntil), r.fellSilent(v.Until), r.followsEnd(v.From), !r.Lasts && goesOn(own, verdicts[i+1:]):
			r.keepSeam(own)
		}
		for k := 0; k < len(r.seams) && v.Ended; k++ {
			r.seams[k].resumes = false
		}
	}
}

// renew lets the main pass resume a witness that a late verdict has shown for the present members, whichever had it first.
func (r *rule) renew(s *seam, v *verdict.Verdict) {
	if group := r.main.predicate; group != nil && slices.Equal(group.Processes, v.Processes) {
		s.resumes = true
	}
}

// goesOn reports whether the next verdict takes up a late witness where it ends, as at a change of members.
func goesOn(s seam, rest []verdict.Verdict) bool {
	return len(rest) > 0 && rest[0].From == s.Hi && hashOf(rest[0].Intervals) == s.cited
}

// owesAfter reports whether a late pass has yet to judge some time after a label.
func (r *rule) owesAfter(label int64) bool {
	return slices.ContainsFunc(r.debts, func(d debt) bool { return d.Hi > label }) ||
		slices.ContainsFunc(r.late, func(p *pass) bool { return p.span.Hi > label })
}

// fellSilent reports whether the main pass has gone on without some member from a label.
func (r *rule) fellSilent(label int64) bool {
	return slices.ContainsFunc(r.roll.seats, func(m int32) bool {
		return r.Marks[m].New == label && r.Members[m].Absent() == nil || slices.ContainsFunc(r.main.members[m].owed, func(owed event.Range) bool { return owed.Lo == label })
	})
}

// followsEnd reports whether a label lies just after the end of a member that may yet return.
func (r *rule) followsEnd(label int64) bool {
	follows := func(m int32) bool { return r.Marks[m].New <= label && label < r.Passable(m) }
	if label >= r.roll.called {
		return len(r.Passed) > 0 && slices.ContainsFunc(r.roll.seats, follows)
	}
	// The roll may have dropped those that left so early.
	return slices.ContainsFunc(r.Passed.Chunks(nil), func(chunk int32) bool { return slices.ContainsFunc(slices.Collect(r.Passed.In(chunk)), follows) })
}

func (s seam) repeats(o seam) bool { return s.cited == o.cited && (o.proven || !s.proven) }

// extend takes in more of its time, and returns the message that says so.
func (s *seam) extend(more event.Range) string {
	switch {
	case more.Lo == s.Hi:
		s.Hi = more.Hi
		return verdict.WentOn
	case more.Hi == s.Lo:
		s.Lo = more.Lo
		return verdict.BeganEarlier
	}
	return verdict.AlsoHeld
}

// hashOf is FNV-1a, by words where it can.
func hashOf(intervals []verdict.Interval) (hash uint64) {
	add := func(word uint64) { hash = (hash ^ word) * 0x100000001b3 }
	for i := range intervals {
		x := &intervals[i]
		for _, b := range []byte(x.Process) {
			add(uint64(b))
		}
		add(x.Incarnation)
		add(x.Seq)
	}
	return hash
}

func (s *seam) visit(c *serial.Codec) {
	serial.Ints(c, &s.Lo, &s.Hi)
	serial.Ints(c, &s.cited)
	c.Bools(&s.proven, &s.resumes)
}
