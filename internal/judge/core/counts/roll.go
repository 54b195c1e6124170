package counts

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
)

// roll lists the seats that the main pass can meet. Leavers keep theirs for as long as their history, and a backlog
// has its joiners seated long before their time, so the rest may be far more. When it is called is input to much else, so it is saved.
type roll struct {
	// seats is in order. It has all that begin before until, but for some that have long left.
	seats []int32
	until int64
	// called is where the front then was, and terms what then limited the watermarks.
	called int64
	terms  [2]int64

	// upcoming has the members that begin later. So many of them have not left, and those have come as far as foremost.
	upcoming           kernel.Set
	present            int
	foremost, lastLeft int64
}

// rollSpan is how far the main pass goes, at least, before the roll must be called again.
const rollSpan = 4 * moment

// lookahead is how far beyond a window a joiner may matter.
func (r *rule) lookahead() int64 { return moment + 2*r.mostReach() }

// updateRoll takes in the members that have moved, and makes the roll serve for a window from the front to a label.
func (r *rule) updateRoll(to int64) {
	l, front := &r.roll, r.main.front.Old
	stale := to+r.lookahead() >= l.until || front >= l.called+rollSpan || l.terms != [2]int64{r.Until, r.Hold}
	for _, chunk := range r.Behind.Chunks(nil) {
		for m := range r.Behind.In(chunk) {
			stale = stale || l.upcoming.Has(m)
			if i, listed := slices.BinarySearch(l.seats, m); !listed && !r.Vacant(m) {
				l.seats = slices.Insert(l.seats, i, m)
			}
		}
		r.Behind[chunk] = 0
	}
	if stale {
		r.callRoll(to)
	}
}

func (r *rule) callRoll(to int64) {
	front, oldest := r.main.front.Old, r.main.oldest()
	r.roll = roll{seats: r.roll.seats[:0], until: math.MaxInt64, called: front, terms: [2]int64{r.Until, r.Hold}, foremost: column.Dawn, lastLeft: column.Dawn}
	l := &r.roll
	for m := range r.Everyone {
		r.observe(m)
		left, gone := r.left(m)
		switch begin := r.Marks[m].Begin; {
		case gone && r.Marks[m].Old > left && left+2*r.mostReach() < oldest && r.main.members[m].blank():
		case front == column.Dawn || begin == column.Dusk || r.Members[m].ListedSince() < column.Dusk || begin <= to+rollSpan+r.lookahead():
			l.seats = append(l.seats, m)
		case gone:
			l.upcoming.Add(m)
			l.until, l.lastLeft = min(l.until, begin), max(l.lastLeft, left)
		default:
			l.upcoming.Add(m)
			l.until, l.foremost, l.present = min(l.until, begin), max(l.foremost, r.members[m].watermark), l.present+1
		}
	}
}

// seats returns those that a pass can meet, in order.
func (r *rule) seats(p *pass) []int32 {
	if p.late {
		return slices.Collect(r.Everyone)
	}
	return r.roll.seats
}

// stride returns how far a pass's next window may run towards a goal. It does not run into a crowd that is still far off.
func (r *rule) stride(p *pass, goal int64) int64 {
	from := p.front.Old
	if p.line.Yielded() {
		return from
	}
	if goal = min(goal, r.nextLineup(from)); !p.late {
		goal = min(goal, r.roll.until)
	}
	var reads []int32
	sampled := false
	for _, m := range r.seats(p) {
		left, gone := r.left(m)
		switch begin := r.Marks[m].Begin; {
		case begin > from+rollSpan:
			goal = min(goal, begin)
		case !p.late && r.scout.clearingAt(from).members.Has(m):
			// These are read after all if the returning member's clock is in doubt. One's pages set the pace for them all.
			if !sampled {
				reads, sampled = append(reads, m), true
			}
		case !gone || left+r.mostReach() >= from:
			reads = append(reads, m)
		}
	}
	to := r.Stride(from, goal, slices.Values(reads))
	rejoins := func(m int32) bool { return r.Marks[m].Old < from && r.members[m].watermark > from }
	if !p.late && r.haste > 0 && !slices.ContainsFunc(reads, rejoins) {
		return max(to, min(goal, from+r.haste))
	}
	return to
}

// spent estimates the nanoseconds of a worker's work so far.
func (r *rule) spent(w *worker) int64 { return w.Spent() + int64(w.Reader.Matcher(r.Index).Spent) }

// noteCost lets the main pass's windows double while they are cheap. The rule's pace is then set by a late pass,
// which has the busy member's events, and would make the other members' violations ever later.
func (r *rule) noteCost(cost int64) {
	switch window := r.main.front.New - r.main.front.Old; {
	case len(r.late) == 0 || r.Pace == kernel.Slice || cost > kernel.Allowance/4:
		r.haste = 0
	case window > 0:
		r.haste = min(max(r.haste, 2*window), moment/4)
	}
}
