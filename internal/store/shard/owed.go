package shard

import (
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// Needs says how much of each process's history is worth copying here. pairs selects those that may form pairs here.
func (m *Machine) Needs(processes []string, pairs func(process string) bool) []copying.Need {
	if len(processes) == 0 {
		return nil
	}
	needs := make([]copying.Need, len(processes))
	m.lookAtCore(func(j *coreJudge) {
		progress, terms := j.engine.Progress(), j.terms()
		needed := map[string]int64{}
		for _, p := range progress.Processes {
			needed[p.Name] = p.Needed
		}
		for i, process := range processes {
			// The next change of rules may name any process.
			from := min(max(progress.Floor, m.Rules().Floor), progress.Searching)
			own, named := needed[process]
			if named {
				from = min(from, own)
			}
			for _, t := range terms {
				if len(t.Rule.Patterns) > 0 && t.Rule.Includes(process) && (t.Rule.Over == rules.All || pairs(process)) {
					from = min(from, t.Since(process))
				}
			}
			needs[i] = copying.Need{From: walkedFrom(from), Named: named, Left: j.senders.ForgottenUntil(process)}
			if s := j.senders.Find(process); s != nil {
				needs[i].Left = leftAt(s)
			}
		}
	})
	return needs
}

// Owed lists the processes of other shards that older rules would still judge.
func (m *Machine) Owed() copying.Owed {
	owed := copying.NewOwed()
	if m.Rules().Version <= 1 {
		return owed
	}
	m.lookAtCore(func(j *coreJudge) {
		for _, t := range j.terms() {
			patterns, names := owed.Pairs, owed.PairRules
			if t.Rule.Over == rules.All {
				patterns, names = owed.All, owed.AllRules
			}
			for _, pattern := range t.Rule.Patterns {
				if t.Until < column.Dusk {
					patterns[pattern], names[t.Rule.Name] = max(patterns[pattern], t.Until), true
				}
			}
			for _, name := range t.Rule.Processes {
				if t.Until < column.Dusk && m.copies(name) && j.senders.Find(name) == nil {
					owed.Left[name] = max(owed.Left[name], t.Until)
				}
			}
		}
		// A rule over neighbours goes on through a change of its edges, so only the engine knows whom it still waits for.
		for _, p := range j.engine.Progress().Processes {
			if isUnbegun(p) && m.copies(p.Name) {
				owed.Left[p.Name] = math.MaxInt64
			}
		}
	})
	return owed
}

// BeganBefore lists those of the processes that have saved an event from before their given time.
func (m *Machine) BeganBefore(times map[string]int64) (began []string) {
	processes := slices.Collect(maps.Keys(times))
	before := lookAtEach(m, processes, func(_ *coreJudge, s *senders.Sender) bool { return s != nil && s.First < times[s.Name] })
	for i, process := range processes {
		if before[i] {
			began = append(began, process)
		}
	}
	return began
}

// Streams lists those that have events here, oldest first.
func (m *Machine) Streams() []event.Stream { return m.streams.List() }
