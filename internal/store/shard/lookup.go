package shard

import (
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// LastVerdict returns the ordinal of the newest verdict whose predicate the filter accepts, or a later one.
func (m *Machine) LastVerdict(filter verdictlog.Filter) (ordinal uint64) {
	m.look(func() { ordinal = m.verdicts.LastUse(filter) })
	return ordinal
}

// KeepsVerdictsOf reports whether any of a rule's have yet to expire.
func (m *Machine) KeepsVerdictsOf(rule string) (keeps bool) {
	m.look(func() { keeps = m.verdicts.KeepsRule(rule) })
	return keeps
}

// Running lists the processes that have saved events and have not left.
func (m *Machine) Running() (names []string) {
	m.look(func() { names = m.senders.Members() })
	return names
}

// Slow names the rules whose verdicts are late for want of time to judge them.
func (m *Machine) Slow() (names []string) {
	m.look(func() { names = m.judge.slow() })
	return names
}
