package pairs

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// sweepPatience is how long quiet spans wait for those of other members, to share a sweep with them.
const sweepPatience = time.Second

// settle notes how far a member that has moved can be published.
func (r *rule) settle(m int32) {
	mark, s := &r.Marks[m], &r.seats[m]
	later := r.absencesFrom(m, mark.New)
	present := mark.New < mark.Limit && (len(later) == 0 || later[0].Lo >= mark.New)
	switch {
	case present && !s.present:
		r.present++
	case s.present && !present:
		r.present--
	}
	s.present = present
	settled := timeline.Settled(mark.New, max(2*r.epsilon, r.lag))
	if r.PausesAt(m, mark.New) {
		settled = mark.New - max(2*r.epsilon, r.lag)
	}
	if rest := r.Rest(m, mark.New); rest < column.Dusk {
		// It has ended and been waited for. As on a timeline, the spans go up to its last event.
		settled = max(settled, rest)
	}
	if mark.New >= mark.Limit || !present && !later[0].Unlisted {
		settled = mark.New
	}
	if !r.quiet || settled <= max(s.settled, mark.Begin) {
		return
	}
	if !present && s.published == s.settled && (s.published > mark.Limit || len(later) > 0 && s.published > later[0].Lo) {
		// Its end is out already.
		s.published, s.settled = settled, settled
		return
	}
	if r.crossings == 0 {
		r.crossedAt = r.Env.Now()
	}
	s.settled = settled
	r.crossings++
}

// planSweep decides whether the step ends with one. A sweep takes time for each member, so in a large rule each should gain by it.
func (r *rule) planSweep(more bool) {
	enough := r.crossings >= r.present || r.Env.Now()-r.crossedAt >= sweepPatience
	// The next version of the rule goes on with a member as soon as this one is done with it.
	ends := r.Until < column.Dusk && slices.ContainsFunc(r.moved, func(m int32) bool { return r.Marks[m].New >= r.Until })
	r.sweeping = r.crossings > 0 && (enough || ends || !more && (r.present <= r.Env.LargeGroup || r.Finished))
}

// sweptFrom returns the least label from which this sweep publishes, given all the members that have moved since the last.
func (r *rule) sweptFrom(members iter.Seq[int32]) int64 {
	from := int64(column.Dusk)
	for m := range members {
		if s := &r.seats[m]; s.settled > s.published {
			from = min(from, max(s.published, r.Marks[m].Begin))
		}
	}
	return from
}

// endSweep notes that all is published that was settled.
func (r *rule) endSweep(members iter.Seq[int32]) {
	for m := range members {
		r.seats[m].published = r.seats[m].settled
	}
	r.crossings, r.sweeping = 0, false
}

func (r *rule) newGroupClear() *verdict.GroupClear {
	return &verdict.GroupClear{Rule: r.Name, Epsilon: r.Env.Rules.Epsilon, Whole: true, Places: 1, Owned: []bool{true}}
}

// describe returns a member as a sweep from a label shows it, for pairs that are in the rule for some time.
// It reports whether any of those can have a span.
func (r *rule) describe(m int32, from int64, within event.Range) (member verdict.Member, ok bool) {
	s, limit := &r.seats[m], r.Marks[m].Limit
	if s.settled <= from {
		return member, false
	}
	member = verdict.Member{Name: r.Members[m].Track.Name, From: s.published, To: s.settled}
	for stay := range r.stays(m, from, s.settled) {
		stint := verdict.Stint{Since: max(stay.Lo, within.Lo), End: min(stay.Hi, within.Hi)}
		switch {
		case stint.End <= limit && stint.End < r.Until:
			// As on a timeline, a pair ends once its windows have passed that label.
			stint.Settled = stint.End + 1
		case limit == r.Until && limit < column.Dusk:
			stint.End, stint.Settled = limit, limit
		default:
			stint.End, stint.Settled = limit, math.MaxInt64
		}
		if stint.Since >= stint.End {
			continue
		}
		if ok {
			member.Earlier = append(member.Earlier, member.Stint(len(member.Earlier)))
		}
		member.Since, member.End, member.Settled, ok = stint.Since, stint.End, stint.Settled, true
	}
	return member, ok
}

// The references of a verdict.Member say only what its pairs' clear time rests on.
const onBounds = 0

// rest notes in a member on what its pairs' clear time rests.
func (b basis) rest(member *verdict.Member) {
	member.Reference, member.MeasuredFrom = onBounds, max(b.declared, b.reported)
	member.ReportedFor = member.MeasuredFrom - b.declared
}
