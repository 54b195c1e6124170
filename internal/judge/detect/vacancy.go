package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// An `all` rule's search passes over the time in which its group is empty. A member that
// reports late may prove to have been there, and then that time is judged as RULE/via/MEMBER.

// noteVacancy keeps a time in which a search had no members, for one that proves to have been there.
func (d *Detector) noteVacancy(r *rule, time event.Range) {
	group := d.tenureAt(r, time.Lo).group
	if len(group.Patterns) == 0 || len(group.Processes) > 0 {
		return
	}
	d.tenures = append(d.tenures, pastTenure{r, tenure{group: group, since: time.Lo, until: time.Hi, decided: time.Lo, vacant: true}})
	vacant := func(g pastTenure) bool { return g.vacant && g.whole == nil }
	if len(d.tenures) > mostTenures {
		oldest := max(slices.IndexFunc(d.tenures, vacant), 0)
		d.tenures = slices.Delete(d.tenures, oldest, oldest+1)
	}
}

// fill starts the search of a vacant tenure, for a process that may have been in it.
func (a *admission) fill(r *rule, g *tenure) *predicate {
	g.whole = a.createOpen(r, g, g.decided)
	g.whole.setName(a.newName(r, r.name+"/via/"+a.track.Name, nil))
	g.whole.endBy(g.until)
	return g.whole
}

// inTurn makes searches of the same name run one after another, which keeps their verdicts in order.
func inTurn(searches []*predicate) {
	slices.SortFunc(searches, func(a, b *predicate) int {
		return cmp.Or(cmp.Compare(a.name.Rule, b.name.Rule), cmp.Compare(a.since, b.since))
	})
	for i := 1; i < len(searches); i++ {
		if before, p := searches[i-1], searches[i]; before.name.Rule == p.name.Rule {
			before.successor, p.parked = p, true
		}
	}
}

// desertedSince returns the label from which a search that is beginning has lacked members, if the group has had any.
// It may have lost them under an earlier version of the rule, which then had no name for that gap.
func (w *wide) desertedSince(h *worker) (since int64, deserted bool) {
	since = w.mute
	if w.roster.deserted || w.belated() {
		return since, w.roster.deserted
	}
	for i := range slices.Backward(h.tenures) {
		switch g := &h.tenures[i]; {
		case g.vacant || g.rule.name != w.rule.name || g.until != since:
		case g.whole != nil || g.decided > g.since && g.group.Size == 0:
			return since, true
		case g.decided > g.since:
			return min(since, g.decided), true
		case g.group.Size > 0:
			since = g.since
		}
	}
	return w.mute, false
}
