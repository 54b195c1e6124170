package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// wholeChanges is how many of the newest changes keep all their groups, however many those are. The last may have yet to apply.
const wholeChanges = 4

// keptTenures drops the oldest beyond mostTenures.
func keptTenures(all []pastTenure) []pastTenure {
	var changes []int64
	for i, g := range slices.Backward(all) {
		if !g.vacant && !slices.Contains(changes, g.until) {
			changes = append(changes, g.until)
		}
		if len(changes) > wholeChanges {
			return newest(all, max(len(all)-1-i, mostTenures))
		}
	}
	return all
}

// doubtDropped gives a member a gap for its time before the oldest version of each rule, if earlier ones may have been dropped.
func (a *admission) doubtDropped() {
	if len(a.tenures) < mostTenures || a.since >= a.tenures[0].until {
		return
	}
	seen := map[string]bool{}
	for r, g := range a.openTenures {
		if from := max(a.since, a.judged); !seen[r.name] && !g.vacant && g.matches(a.track) && from < g.since {
			a.emitOwnSpan(r, a.track.Name, &verdict.Verdict{
				Reason: verdict.Gap, From: from, To: min(g.since, a.tenures[0].until), Ended: true, Message: "it reported this time after its rules had been dropped",
			})
		}
		seen[r.name] = seen[r.name] || !g.vacant
	}
}
