package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A shard splits in two steps. At the entry that says so, its state is common to both
// halves, and the replica forks. At the next entry of either log, that half takes the new
// placement and drops the other's predicates. Each predicate thus goes on from exactly
// where it stood, in exactly one of them, and each has every event from before.

// lineage is what a machine knows of splits.
type lineage struct {
	// parting is the placement that applies from the next entry, or nil, and child the shard that it adds.
	parting []byte
	child   int
	// inherited is the last verdict that was the parent's.
	inherited uint64
}

// Descent is how far a machine has followed its shard's splits.
type Descent struct {
	// Shard is the one whose entries it is applying: an ancestor's, while it replays those.
	Shard int
	// Shards counts those that it knows of, and Parted those of them that it has parted from.
	Shards, Parted int
	// Inherited is the ordinal after which the verdicts are the shard's own.
	Inherited uint64
	// Unkept counts the last of those before, which an earlier release dropped at the split, and whose events are kept.
	Unkept uint64
}

// Descent describes the machine as of its newest entry.
func (m *Machine) Descent() Descent {
	if d := m.gauges.descent.Load(); d != nil {
		return *d
	}
	return Descent{}
}

func (m *Machine) showDescent() {
	d := Descent{m.share.Shard, m.share.Shards, m.share.Shards, m.lineage.inherited, m.unkept()}
	if m.lineage.parting != nil {
		d.Shards = m.lineage.child + 1
	}
	if d != m.Descent() {
		m.gauges.descent.Store(new(d))
	}
}

func (m *Machine) split(s *entry.Split) {
	if m.judge == nil || s.Child < m.share.Shards {
		m.outcome.Stale = true
		return
	}
	if m.rehearsal != nil {
		m.skipSplit()
		return
	}
	m.lineage.parting, m.lineage.child = slices.Clone(s.Placement), s.Child
	m.fork = &replica.Fork{Group: s.Child, Voters: s.Voters}
	for _, s := range m.spools {
		// All that is in them so far can then be shared.
		s.Roll()
	}
}

// Forking implements replica.Forker.
func (m *Machine) Forking() *replica.Fork {
	if m.fork != nil {
		for _, s := range m.spools {
			m.fork.Growing = append(m.fork.Growing, s.Newest())
		}
	}
	return m.fork
}

// part takes the second step of a split, if one is due.
func (m *Machine) part() {
	if m.fork = nil; m.lineage.parting == nil {
		return
	}
	m.noteParting()
	next := m.Rules()
	next.Placement, m.lineage.parting = m.lineage.parting, nil
	m.share = m.shareOf(next.Set, next.Placement)
	m.storeRules(next)
	child := m.share.Shard == m.lineage.child
	m.judge.divide(child)
	m.divideTimes(child)
	if child {
		m.lineage.inherited = m.verdicts.Mark()
		// The parent goes on counting those. They are kept in case a restore takes them from it.
		m.verdicts.ResetCounts()
		m.disownForgotten()
	}
}

// strays reports whether a frame was proposed by its sender's node, for a process that has since moved away.
func (m *Machine) strays(f *entry.Frame) bool {
	return m.lineage.child > 0 && !m.decoder.Copies && m.share.Copied(f.Process)
}

func (l *lineage) append(b []byte) []byte {
	return varint.AppendUints(varint.AppendBytes(b, l.parting), uint64(l.child), l.inherited)
}

func (l *lineage) read(r *varint.Reader) {
	if parting := r.Bytes(); len(parting) > 0 {
		l.parting = slices.Clone(parting)
	}
	l.child, l.inherited = int(r.Uint()), r.Uint()
}
