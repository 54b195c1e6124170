package stretch

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A proof relies on some weight of each member, which only falls. When too little is left, others may take
// over, if their weight surely came before any of that went. Otherwise the proof starts again.
//
// One coarse clock among those that it relies on blurs its start, though the others may be enough by
// themselves. So a count has further proofs, which differ only in how coarse a clock they rely on.

// groupProof follows the time for which a group's condition has held under every timing.
type groupProof struct {
	// widest is the greatest width of bounds that it has a use for.
	widest int64
	// shares has one for each member, and usable and sure add them up.
	shares       []share
	usable, sure sum
	// since is when the condition last began to hold under every timing. That is so while sure is enough.
	since track.Moments
	// blocker is the member that last stood in its way.
	blocker int
}

// share has the part of a member's weight that a proof may rely on, and the part that it does.
type share struct{ usable, sure Weight }

const anyWidth = math.MaxInt64

// fineWidth is the greatest of bounds that are not coarse.
func (t *Terms) fineWidth() int64 { return t.Epsilon }

// grades returns the widest of each proof. Beside epsilon, which any clock may come to exceed, it has those powers of four
// times epsilon that part some of the members' clocks from the next coarser.
func (g *group) grades(group Group, epsilon int64) []int64 {
	if group.Unanimous() {
		return []int64{anyWidth}
	}
	ladder := [...]int64{epsilon / 16, epsilon / 4, epsilon, 4 * epsilon, 16 * epsilon, anyWidth}
	var grades []int64
	for i, m := range g.members {
		if e := group.Track(i).Ready(m.next); e.OK() {
			if rung, _ := slices.BinarySearch(ladder[:], narrowest(e)); !slices.Contains(grades, ladder[rung]) {
				grades = append(grades, ladder[rung])
			}
		}
	}
	slices.Sort(grades)
	finer := slices.DeleteFunc(grades[:max(len(grades)-1, 0)], func(grade int64) bool { return grade == epsilon })
	return append([]int64{anyWidth, frugal, epsilon}, finer...)
}

// startProofs has the first rely on the stretch's witness. The others start as the members' events are swept.
func (g *group) startProofs(group Group, epsilon int64) {
	grades := g.grades(group, epsilon)
	g.proofs = slices.Grow(g.proofs[:0], len(grades))[:len(grades)]
	for i := range g.proofs {
		p := &g.proofs[i]
		*p = groupProof{widest: grades[i], shares: append(p.shares[:0], make([]share, len(g.members))...)}
	}
	first := &g.proofs[0]
	first.since = g.of.starts
	for i, m := range g.members {
		first.offer(i, m.weight)
		if g.of.cited[i] != uncited {
			first.rely(i, m.weight)
		}
	}
}

func (p *groupProof) offer(i int, weight Weight) {
	p.usable, p.shares[i].usable = p.usable.with(weight, p.shares[i].usable), weight
}

func (p *groupProof) rely(i int, weight Weight) {
	p.sure, p.shares[i].sure = p.sure.with(weight, p.shares[i].sure), weight
}

// leavesOut reports whether the proof has no use for the time from an event until its next.
func (p *groupProof) leavesOut(e track.At) bool {
	return p.widest != anyWidth && (!e.Next().OK() || max(narrowest(e), narrowest(e.Next())) > p.widest)
}

// narrowest returns the least width of an event's bounds, or 0 if it has none.
func narrowest(e track.At) (width int64) {
	for i, b := range e.Clock().Firm() {
		if i == 0 || b.Width() < width {
			width = b.Width()
		}
	}
	return width
}

// firmAfter returns the weight that a member is known to have kept from an event until its next.
func (p *groupProof) firmAfter(group Group, i int, e track.At) Weight {
	if !e.OK() || !goesOn(e.Next()) || p.leavesOut(e) || !group.Trusts(i, e, e.Next()) {
		return 0
	}
	return weightAfter(group, e)
}

// keepSure takes in a member's event, which is still its next.
func (t *Tracker) keepSure(group Group, p *groupProof, own int, e track.At) {
	g, m, need := &t.group, &p.shares[own], group.Need()
	before := m.usable
	if p.widest == frugal && p.sure.reaches(need) && p.runsLow(need, before, p.firmAfter(group, own, e)) {
		t.relieve(group, p, own, e)
	}
	if p.leavesOut(e) {
		p.offer(own, 0)
	} else {
		p.offer(own, g.members[own].weight)
	}
	if p.sure.reaches(need) {
		firm := p.firmAfter(group, own, e)
		if p.usable.reaches(need) && !p.sure.with(firm, m.sure).reaches(need) && !group.Unanimous() {
			t.takeOver(group, p, e)
		}
		if !p.sure.with(firm, m.sure).reaches(need) {
			t.noteHeldBy(group, p)
		}
		p.rely(own, min(m.sure, firm))
	}
	if p.widest == frugal {
		if p.usable.reaches(need) && (!p.sure.reaches(need) || m.usable > before && latest(e) < p.since.By) {
			t.startFrugally(group, p, own, e)
		}
		return
	}
	if p.sure.reaches(need) || !p.usable.reaches(need) {
		return
	}
	p.since.Set(e)
	t.Work += len(g.members)
	for i := range g.members {
		last := e
		if i != own {
			last = group.Track(i).At(g.members[i].next - 1)
		}
		p.rely(i, min(p.shares[i].usable, p.firmAfter(group, i, last)))
		if p.shares[i].sure > 0 {
			p.since.Add(last)
		}
	}
}

// noteHeld tells the stretch how far the proofs have come.
func (t *Tracker) noteHeld(group Group) {
	for i := range t.group.proofs {
		t.noteHeldBy(group, &t.group.proofs[i])
	}
}

// noteHeldBy does so for one. No timing can break it before one of the next events.
func (t *Tracker) noteHeldBy(group Group, p *groupProof) {
	g, to := &t.group, int64(event.MaxTime)
	if !p.sure.reaches(group.Need()) {
		return
	}
	t.Work += len(g.members) / 4
	for i, m := range g.members {
		if p.shares[i].sure > 0 {
			to = min(to, earliest(group.Track(i).At(m.next)))
		}
	}
	from := p.since.By
	if g.of.began < g.of.From {
		// The time before is an earlier set's.
		from = max(from, g.of.From)
	}
	g.of.heldFor(from, to)
}

// takeOver relies on all the weight that has surely come, before an event or any other takes some away.
func (t *Tracker) takeOver(group Group, p *groupProof, at track.At) {
	g := &t.group
	g.threats = append(g.threats[:0], at)
	for i := range p.shares {
		if e := t.threatOf(group, p, i, at); e.OK() {
			g.threats = append(g.threats, e)
		}
	}
	for i, m := range p.shares {
		least := m.usable
		for e := group.Track(i).At(g.members[i].next - 1); least > m.sure; e = e.Prev() {
			least = min(least, p.firmAfter(group, i, e))
			if least <= m.sure || t.precedesAll(group, e, g.threats) {
				break
			}
			if e.Label() <= at.Label()-t.Reach {
				least = 0
			}
		}
		p.rely(i, max(m.sure, least))
	}
	clear(g.threats)
}

// threatOf returns the event by which a member may have lost weight that the proof relies on, before another's.
func (t *Tracker) threatOf(group Group, p *groupProof, i int, at track.At) track.At {
	sure := p.shares[i].sure
	for e := group.Track(i).Ready(t.group.members[i].next); sure > 0 && e != at && !t.surelyFollows(at, e); e = e.Next() {
		if t.Work++; e.Label() >= at.Label()+t.Reach || p.firmAfter(group, i, e) < sure {
			return e
		}
	}
	return track.At{}
}

func (t *Tracker) precedesAll(m Messages, e track.At, later []track.At) bool {
	t.Work += 1 + len(later)/4
	return !slices.ContainsFunc(later, func(f track.At) bool {
		return f.Track() != e.Track() && !t.surelyFollows(e, f) && !m.Lead(e, f)
	})
}

// seekGroupProof looks for enough members whose next events are late enough. Up to a label, it looks past those that take no weight away.
func (t *Tracker) seekGroupProof(group Group, p *groupProof, whole event.Range, lookTo int64) {
	g := &t.group
	length := t.Length + t.Drift
	if !p.sure.reaches(group.Need()) || whole.Hi-length < max(whole.Lo, p.since.By) {
		return
	}
	lasts, declared := p.sure, false
	for n := range g.members {
		i := (p.blocker + n) % len(g.members)
		m := &p.shares[i]
		if m.sure == 0 {
			continue
		}
		end := group.Track(i).At(g.members[i].next)
		for end.Label() < lookTo && p.firmAfter(group, i, end) >= m.sure {
			end, t.Work = end.Next(), t.Work+1
		}
		passed, byEpsilon := p.since.Passed(end, &t.Duration)
		if passed && p.since.By < g.of.began && g.of.cited[i] == uncited {
			// A silent member's backlog may prove an earlier stretch, which was over before this one's witness began.
			passed, _ = g.of.starts.Passed(end, &track.Duration{Epsilon: t.Epsilon, AmongLive: t.AmongLive})
		}
		if passed && earliest(end)-length >= whole.Lo {
			declared = declared || byEpsilon
			continue
		}
		lasts = lasts.with(0, m.sure)
		if !lasts.reaches(group.Need()) {
			p.blocker = i
			return
		}
	}
	g.of.prove(declared)
}
