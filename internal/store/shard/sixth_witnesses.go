package shard

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
)

// The sixth release's counts forgot all but their newest witnesses. The one that stood as a member
// fell silent is found again when that member is back, so the judge is told of it from the saved verdicts.

// mostRecalled is for how many silent members those are read.
const mostRecalled = 64

// recallWitnesses follows the opening of that release's checkpoint.
func (m *Machine) recallWitnesses(set *rules.Set) error {
	counts := func(name string, _ []string, _ bool) bool {
		return slices.ContainsFunc(set.Rules, func(r rules.Rule) bool { return r.Name == name && r.Counts() })
	}
	var silences []past.Period
	for _, s := range m.senders.All() {
		counted := func(r rules.Rule) bool { return r.Counts() && r.Includes(s.Name) }
		if !s.Info().Sealed && s.Newest < m.judge.reached-int64(timeline.Patience) && slices.ContainsFunc(set.Rules, counted) {
			// Its gap is widened by its clock's uncertainty.
			silences = append(silences, past.Between(s.Newest-2*int64(set.Epsilon), s.Newest+1))
		}
	}
	if len(silences) == 0 {
		return nil
	}
	view := m.times.View(bytime.Scope{Counts: counts, Pace: func() error { return nil }})
	err := view.Complete()
	for i := 0; i < min(len(silences), mostRecalled) && err == nil; i++ {
		err = m.recallIn(view, silences[i])
	}
	return err
}

func (m *Machine) recallIn(view *bytime.View, p past.Period) error {
	lasting, _, err := view.Lasting(p, false)
	runs, unlisted := view.In(p)
	err = cmp.Or(err, unlisted)
	for _, ordinal := range lasting {
		err = cmp.Or(err, m.verdicts.Each(ordinal-1, ordinal, m.judge.engine.Recall, nil))
	}
	expired, _ := m.verdicts.Bounds()
	for _, run := range runs {
		err = cmp.Or(err, m.verdicts.Each(max(run.After, expired), run.Last, func(v *verdict.Verdict) {
			if past.Instant(v.From).Within(p) {
				m.judge.engine.Recall(v)
			}
		}, nil))
	}
	return err
}
