package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// seam is a published witness that adjoins a doubt or the end of a debt, or follows a member's end, so that a late pass may find it again.
type seam struct {
	event.Range
	// cited is a hash of its intervals, or 0 if it stands for a doubt.
	cited  uint64
	proven bool
}

// mostSeams bounds them while a member stays silent, or late passes never cease. One that is forgotten is reported again.
const mostSeams = 64

// joinSeams takes a pass's new verdicts. A late one whose witness is published already becomes an extension of that.
func (r *rule) joinSeams(p *pass, verdicts []verdict.Verdict) {
	keep := func(s seam) { r.seams = append(r.seams[max(len(r.seams)+1-mostSeams, 0):], s) }
	for i := range verdicts {
		v := &verdicts[i]
		own := seam{event.Range{Lo: v.From, Hi: max(v.To, v.Until)}, hashOf(v.Intervals), v.Proven}
		owedUntil := func(s standing) bool {
			return slices.ContainsFunc(s.owed, func(owed event.Range) bool { return owed.Hi == v.Until })
		}
		switch known := slices.IndexFunc(r.seams, own.repeats); {
		case v.Rule != p.name:
			if v.Status == verdict.Violated && r.followsEnd(v.From) {
				keep(own)
			}
		case v.Status == verdict.Uncertain && !v.Crosses():
			if before := r.newest; before.cited != 0 {
				before.Hi = v.From
				keep(before)
			}
			r.newest = own
		case v.Status != verdict.Violated:
			r.newest = seam{}
		case !p.late:
			if r.newest.cited == 0 && r.newest.Hi == v.From || r.followsEnd(v.From) {
				keep(own)
			}
			r.newest = own
		case known >= 0:
			v.Message = r.seams[known].extend(own.Range)
		case slices.ContainsFunc(p.members, owedUntil), r.followsEnd(v.From):
			keep(own)
		}
	}
}

// followsEnd reports whether a label lies just after the end of a member that may yet return.
func (r *rule) followsEnd(label int64) bool {
	return len(r.Passed) > 0 && slices.ContainsFunc(r.roll.seats, func(m int32) bool { return label < r.Passable(m) && r.Marks[m].New <= label })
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
	c.Bools(&s.proven)
}
