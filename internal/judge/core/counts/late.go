package counts

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// arrears is the time that the main pass went over without some member, whose events have come since.
//
// A late pass goes over that time again, for all such members at once, and publishes the witnesses that need one.
// Debts that come behind it wait for the next.
type arrears struct {
	// debts has those that no pass has taken on.
	debts []debt
	// Only the last of late may be paying. The others are in their margins, or have candidates that wait.
	late []*pass
	// opened counts the late passes, and since is when the newest of them last took on a debt.
	opened int
	since  time.Duration
	record record
	// unsettled adds to the record what the main pass has left in doubt.
	unsettled unsettled
}

type debt struct {
	event.Range
	member int32
	came   time.Duration
}

// gathering is how long a debt waits for others. Members that were cut off together come back together.
const gathering = time.Second

// moveMarks brings each member's up to the main pass, and notes a debt if that leads through time which it has passed.
func (r *rule) moveMarks() {
	front := r.main.front
	for _, m := range r.roll.seats {
		if r.Marks[m].Begin >= front.New {
			continue
		}
		mark, saved := &r.Marks[m], r.members[m].watermark
		matters := saved
		if left, gone := r.left(m); gone && saved > left {
			// Its last interval may meet one that begins after it has left.
			saved, matters = left+1, left+r.mostReach()
			if lacked := r.members[m].lacked; lacked.Lo <= left && left < lacked.Hi {
				// The rest may have violated the rule without it.
				matters = max(matters, lacked.Hi)
			}
		} else if r.Passed.Has(m) {
			matters = max(saved, r.Members[m].Track.Reached()+r.mostReach())
		}
		if mark.Old < front.Old && mark.Old < saved {
			r.owe(m, max(mark.Old, mark.Begin), min(matters, front.Old))
		}
		mark.New = max(mark.Old, min(saved, front.New))
	}
}

// owe notes a debt, but for the time at its start in which the member was away, and that at its end in which it adds nothing.
func (r *rule) owe(m int32, from, to int64) {
	for _, away := range r.Members[m].Away {
		if away.Lo < from && from < away.Hi {
			from = away.Hi
		}
	}
	if from >= to {
		return
	}
	// Candidates of that time may still be waiting, in passes that did not know of the member.
	r.main.owe(m, event.Range{Lo: from, Hi: r.main.front.Old})
	for _, p := range r.late {
		p.exclude(m, event.Range{Lo: from, Hi: p.front.Old})
	}
	var v column.View
	r.Env.Reader().View(r.Members[m].Track, r.Members[m].Slot, to-1, to, &v)
	if last := v.At(to - 1); v.Classes[last] == rules.Never && (r.Counts() || r.belongs(m, to-1, to-1) || to > r.members[m].lacked.Hi+r.mostReach()) {
		to = min(to, max(v.Starts[last]+r.mostReach(), r.skippedUntil(m)))
	}
	if from >= to {
		return
	}
	i := slices.IndexFunc(r.debts, func(d debt) bool { return d.member == m && d.Hi == from })
	if i >= 0 {
		r.debts[i].Hi = to
	} else {
		r.debts = append(r.debts, debt{event.Range{Lo: from, Hi: to}, m, r.Env.Now()})
	}
}

// A group has no spans before its listed members have begun. If a change takes out one that has not, the main pass starts from there.
// That member may still report that it had, so the late passes publish the spans of that time.

// skippedUntil returns the end of that time if a member is such a one, or else Dawn.
func (r *rule) skippedUntil(m int32) int64 {
	member := &r.Members[m]
	if i := slices.IndexFunc(member.Namings, func(n kernel.Naming) bool { return !n.Listed }); i > 0 && member.ListedSince() == column.Dawn {
		return min(member.Namings[i].From, r.begin)
	}
	return column.Dawn
}

// skipped returns the part of that time which a pass has taken on.
func (r *rule) skipped(p *pass) (time event.Range) {
	if !p.late || p.span.Lo >= r.begin {
		return time
	}
	time = event.Range{Lo: p.span.Lo, Hi: column.Dawn}
	for m := range r.Everyone {
		if r.Members[m].ListedSince() == column.Dawn {
			time = event.Range{Lo: max(time.Lo, r.Marks[m].Begin), Hi: max(time.Hi, min(r.skippedUntil(m), p.span.Hi))}
		}
	}
	return time
}

func (p *pass) owe(m int32, owed event.Range) {
	p.members[m].owed = kernel.Union(append(p.members[m].owed, owed))
}

// planLate moves the late passes, and reports whether any has a window.
func (r *rule) planLate() (moves bool) {
	now := r.Env.Now()
	due := slices.ContainsFunc(r.debts, func(d debt) bool { return d.came+gathering <= now || r.Finished })
	p := r.paying()
	if p != nil && p.front.Old >= p.span.Hi {
		// Under `for`, it waits for the rest of a backlog. A new pass would have the margin to go over again.
		if due || !r.Lasts || r.since+2*gathering <= now || r.Finished {
			p.pays, p = false, nil
		}
	}
	if p == nil && due {
		p = r.open()
	}
	if p != nil {
		r.assign(p)
	}
	for _, p := range r.late {
		goal := p.span.Hi
		if !p.pays {
			goal = min(r.lateLimit(p), r.main.front.New)
		}
		if !r.done(p) && p.front.Old < goal {
			p.front.New, moves = r.stride(p, goal), true
		}
	}
	return moves
}

func (r *rule) paying() *pass {
	if len(r.late) > 0 && r.late[len(r.late)-1].pays {
		return r.late[len(r.late)-1]
	}
	return nil
}

// lateLimit is where a late pass's time ends. Its margin stops with this version of the rule, as the main pass does.
func (r *rule) lateLimit(p *pass) int64 { return min(p.span.Hi+r.margin(), r.Until) }

// done reports whether a late pass has no more windows to go.
func (r *rule) done(p *pass) bool {
	if p.pays {
		return false
	}
	return p.front.Old >= r.lateLimit(p) || p.front.Old >= p.span.Hi+r.mostReach() && !p.line.Busy()
}

// open begins a late pass at the oldest debt. It has a name of its own, since it may go back before any other.
func (r *rule) open() *pass {
	first := slices.MinFunc(r.debts, func(a, b debt) int { return cmp.Compare(a.Lo, b.Lo) })
	r.opened++
	p := newPass(r.Via(fmt.Sprint(r.Members[first.member].Track.Name, "/", r.opened)))
	p.late, p.pays, p.span = true, true, event.Range{Lo: first.Lo, Hi: first.Lo}
	p.members = make([]standing, len(r.members))
	from := first.Lo - r.margin()
	if !r.Counts() {
		// A member of the time that has expired may have been forgotten, and the rest would seem to be all.
		from = min(max(from, r.Env.Expired()), first.Lo)
	}
	p.start(from)
	r.late = append(r.late, p)
	return p
}

// assign has a pass take on the debts that lie not far ahead of it.
func (r *rule) assign(p *pass) {
	slices.SortStableFunc(r.debts, func(a, b debt) int { return cmp.Compare(a.Lo, b.Lo) })
	from := max(p.front.Old, p.span.Lo)
	for i := range r.debts {
		d := &r.debts[i]
		if d.Hi > from && d.Lo <= p.span.Hi+2*r.margin()+moment {
			if !r.Lasts && kernel.Within(p.members[d.member].owed, d.Lo-1) {
				// A verdict has said that its witness ends there, so it takes another to go on.
				p.breaks = append(p.breaks, d.Lo)
			}
			p.owe(d.member, event.Range{Lo: max(d.Lo, from), Hi: d.Hi})
			p.span.Hi, d.Hi, r.since = max(p.span.Hi, d.Hi), max(d.Lo, from), r.Env.Now()
		}
	}
	r.debts = slices.DeleteFunc(r.debts, func(d debt) bool { return d.Lo == d.Hi })
}

// Unpaid implements kernel.Debtor.
func (r *rule) Unpaid(m int32) int64 {
	least := int64(column.Dusk)
	for _, d := range r.debts {
		if d.member == m {
			least = min(least, d.Lo)
		}
	}
	for _, p := range r.late {
		for _, owed := range p.members[m].owed {
			if p.front.New < min(owed.Hi, p.span.Hi) {
				least = min(least, max(owed.Lo, p.front.New))
			}
		}
	}
	return least
}

// margin is how far a late pass must go beyond a debt, on both sides, to tell whether a stretch through it lasted.
func (r *rule) margin() int64 {
	if !r.Lasts {
		return 0
	}
	// A proof allows for drift.
	return int64(r.For+r.For/8) + r.mostReach()
}

// unsearched is the least label that some pass has yet to go over, given the seats that may be behind.
func (r *rule) unsearched(seats iter.Seq[int32]) int64 {
	least := r.main.front.New
	for m := range seats {
		if _, gone := r.left(m); !gone && r.begun(m) {
			// The time that the main pass went over without it is searched again when it comes, and needs every member.
			least = min(least, max(r.Marks[m].Old, r.Marks[m].Begin)-r.margin())
		}
	}
	for _, d := range r.debts {
		least = min(least, d.Lo-r.margin())
	}
	for _, p := range r.late {
		if !r.done(p) {
			least = min(least, p.front.New)
		}
	}
	return least
}
