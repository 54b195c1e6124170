package alert

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// An `all` rule's group ends whenever its members or its rule change, which does not show that its violation is over.
// The episode is then undecided. It stands until a later group is clear, or the rule is dropped or has no group.
// No verdict says that a group has no successor, nor that a large and brief one was clear, so the status is asked.

// leaveUndecided notes that a subject is about to let go of its episode, though it was not found clear.
func (b *book) leaveUndecided(m *member, now time.Time) {
	e := m.episode
	if !e.Wide || !m.holds() {
		return
	}
	// A doubt needs only Config.Hold, in which the next group's takes it over.
	if e.lively = now; b.kind == Violated && !b.unlikely {
		b.setUndecided(e)
	}
}

func (b *book) setUndecided(e *episode) {
	if earlier := b.undecided[e.Rule]; earlier != nil {
		earlier.Undecided = false
	}
	e.Undecided, e.untroubled, b.undecided[e.Rule] = true, false, e
}

// decide takes a clear span of a rule, by its start.
func (b *book) decide(rule string, from int64, now time.Time) {
	if e := b.undecided[rule]; e != nil && from >= e.Latest {
		e.Undecided, e.lively = false, now
		delete(b.undecided, rule)
	}
}

// pollUndecided lets the hold run for the rules of which a whole status shows no group, no trouble and no wait.
func (b *book) pollUndecided(status *api.Status, whole bool, now time.Time) {
	if len(b.undecided) == 0 {
		return
	}
	troubled := map[string]bool{}
	for _, p := range slices.Concat(status.Violated, status.LastViolated, status.Uncertain) {
		troubled[p.Rule] = true
	}
	for _, rule := range slices.Concat(status.Grouped, status.Slow) {
		troubled[rule] = true
	}
	for rule, e := range b.undecided {
		if !e.untroubled {
			e.lively = now
		}
		e.untroubled = whole && !troubled[rule] && !slices.ContainsFunc(status.Waiting, func(w api.Wait) bool { return b.scope.awaits(rule, w) })
	}
}
