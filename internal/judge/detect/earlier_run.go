package detect

import "slices"

// A listed member's next run may be saved only after the search has cited its last. So that the witnesses
// do not depend on that, those with earlier runs are published also if the next runs are known by then.

// mostChoices bounds the witnesses of one moment. They double with each member that has just restarted.
const mostChoices = 8

// choicesOfRuns returns the other ways to choose a run of each member, given the latest. It returns none if they are too many.
func (w *wide) choicesOfRuns(cites []cite) [][]cite {
	latest, choices := cites[w.latest(cites)].start, [][]cite{cites}
	for i, c := range cites {
		// No chunk holds two runs.
		if w.members[i].optional || c.from.Pos() < c.from.Seq() || c.from.Chunk.Points[0].Label < w.moment-w.rule.reach() {
			continue
		}
		for before := choices; w.giveWay(&c, w.members[i], latest, true); {
			if len(choices)+len(before) > mostChoices {
				return nil
			}
			for _, choice := range before {
				choice = slices.Clone(choice)
				choice[i], choices = c, append(choices, choice)
			}
		}
	}
	return choices[1:]
}

// citeEarlierRuns reports false if it must wait.
func (w *wide) citeEarlierRuns(h *worker, cites []cite, measured bool) bool {
	for _, choice := range slices.Backward(w.choicesOfRuns(cites)) {
		f := w.detour(h, choice)
		if h.turn.more {
			return false
		}
		if f.outcome == apart || w.foundBefore(choice) || w.endedBeforeLeaving(choice) {
			continue
		}
		if !w.report(h, &f, choice, measured, w.moment) {
			return false
		}
		w.sightings = append(w.sightings, w.sightingOf(choice))
	}
	return true
}
