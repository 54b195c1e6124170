package shard

import "github.com/skewmon/skewmon/internal/model/standing"

// Backlogs says how much of each process waits for some slow rules.
func (m *Machine) Backlogs(rules []string) (all []standing.Backlog) {
	m.look(func() { all = m.judge.backlogs(rules) })
	return all
}
