package shard

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The second release's child dropped the verdicts that it inherited, and kept the events.
// If a restore takes some of those verdicts from the parent too, the child says that their time is lost.

// unkept counts the inherited verdicts that were dropped before their events.
func (m *Machine) unkept() uint64 {
	if expired, _ := m.verdicts.Bounds(); expired == m.lineage.inherited {
		return expired - min(expired, m.retention.expired.verdict)
	}
	return 0
}

// Lacks reports whether the verdict after an ordinal is one of those that are Unkept.
func (d Descent) Lacks(after uint64) bool {
	return d.Inherited-d.Unkept <= after && after < d.Inherited
}

// HasRejudged reports whether the shard has judged its parent's lost time again, as the fifth release did.
func (m *Machine) HasRejudged() bool {
	return m.control.hasPrefix(fmt.Sprint("rejudged/", m.Descent().Shard, "/"))
}

// loseInherited makes a gap of the time that a parent has told of. It may do so again, until it has parted.
func (m *Machine) loseInherited(parent *entry.Rejudge) {
	if m.judge == nil || m.unkept() == 0 || parent.Shared >= m.lineage.inherited || !m.control.put(&entry.Put{Key: fmt.Sprint("lost/", m.share.Shard, "/", parent.Shared)}, m.outcome.Index) {
		return
	}
	m.judge.publishLost(event.Range{Hi: max(m.floor(), 1)}, "some verdicts of this time were in no archive of the restore")
}
