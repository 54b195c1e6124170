package stretch

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A proof relies on some weight of each member, which only falls. When too little is left, others may take
// over, if their weight surely came before any of that went. Otherwise the proof starts again.

// firmAfter returns the weight that a member is known to have kept from an event until its next.
func firmAfter(group Group, i int, e track.At) Weight {
	if !e.OK() || !goesOn(e.Next()) || !group.Trusts(i, e, e.Next()) {
		return 0
	}
	return weightAfter(group, e)
}

// keepSure takes in a member's event, which is still its next.
func (t *Tracker) keepSure(group Group, own int, e track.At) {
	g, m, need := &t.group, &t.group.members[own], group.Need()
	if g.sure.reaches(need) {
		firm := firmAfter(group, own, e)
		if g.total.reaches(need) && !g.sure.with(firm, m.sure).reaches(need) && !group.Unanimous() {
			t.takeOver(group, e)
		}
		if !g.sure.with(firm, m.sure).reaches(need) {
			t.noteHeld(group)
		}
		g.rely(m, min(m.sure, firm))
	}
	if g.sure.reaches(need) || !g.total.reaches(need) {
		return
	}
	g.since.Set(e)
	t.Work += len(g.members)
	for i := range g.members {
		last := e
		if i != own {
			last = group.Track(i).At(g.members[i].next - 1)
		}
		g.rely(&g.members[i], min(g.members[i].weight, firmAfter(group, i, last)))
		if g.members[i].sure > 0 {
			g.since.Add(last)
		}
	}
}

// noteHeld tells the stretch how far the proof has come. No timing can break it before one of the next events.
func (t *Tracker) noteHeld(group Group) {
	g, to := &t.group, int64(event.MaxTime)
	if !g.sure.reaches(group.Need()) || g.of.unproven() {
		return
	}
	t.Work += len(g.members) / 4
	for i, m := range g.members {
		if m.sure > 0 {
			to = min(to, earliest(group.Track(i).At(m.next)))
		}
	}
	g.of.heldFor(g.since.By, to)
}

func (g *group) rely(m *member, weight Weight) { g.sure, m.sure = g.sure.with(weight, m.sure), weight }

// takeOver relies on all the weight that has surely come, before an event or any other takes some away.
func (t *Tracker) takeOver(group Group, at track.At) {
	g := &t.group
	g.threats = append(g.threats[:0], at)
	for i, m := range g.members {
		for e := group.Track(i).Ready(m.next); m.sure > 0 && e != at && !t.surelyFollows(at, e); e = e.Next() {
			t.Work++
			if e.Label() >= at.Label()+t.Reach || firmAfter(group, i, e) < m.sure {
				g.threats = append(g.threats, e)
				break
			}
		}
	}
	for i := range g.members {
		m := &g.members[i]
		least := m.weight
		for e := group.Track(i).At(m.next - 1); least > m.sure; e = e.Prev() {
			least = min(least, firmAfter(group, i, e))
			if least <= m.sure || t.precedesAll(group, e, g.threats) {
				break
			}
			if e.Label() <= at.Label()-t.Reach {
				least = 0
			}
		}
		g.rely(m, max(m.sure, least))
	}
	clear(g.threats)
}

func (t *Tracker) precedesAll(m Messages, e track.At, later []track.At) bool {
	t.Work += 1 + len(later)/4
	return !slices.ContainsFunc(later, func(f track.At) bool {
		return f.Track() != e.Track() && !t.surelyFollows(e, f) && !m.Lead(e, f)
	})
}

// seekGroupProof looks for enough members whose next events are late enough.
func (t *Tracker) seekGroupProof(group Group, whole event.Range) {
	g := &t.group
	length := t.Length + t.Drift
	if !g.sure.reaches(group.Need()) || whole.Hi-length < max(whole.Lo, g.since.By) {
		return
	}
	lasts, declared := g.sure, false
	for n := range g.members {
		i := (g.blocker + n) % len(g.members)
		m := &g.members[i]
		if m.sure == 0 {
			continue
		}
		end := group.Track(i).At(m.next)
		passed, byEpsilon := g.since.Passed(end, &t.Duration)
		if passed && earliest(end)-length >= whole.Lo {
			declared = declared || byEpsilon
			continue
		}
		lasts = lasts.with(0, m.sure)
		if !lasts.reaches(group.Need()) {
			g.blocker = i
			return
		}
	}
	g.of.prove(declared)
}
