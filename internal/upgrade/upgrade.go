// Package upgrade replays the logs that earlier releases wrote.
//
// Those releases gave out verdicts before any file held them, so only the judge that made
// them can make them again under the same cursors. The folders below hold each release's
// state machine, frozen, and format holds the files and entries that they share. This file
// is the only way in: the rest of the program sees one Machine, and one format of checkpoint.
package upgrade

import (
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/upgrade/first"
	"github.com/skewmon/skewmon/internal/upgrade/second"
	"github.com/skewmon/skewmon/internal/upgrade/third"
)

// The versions of the entries that each earlier release wrote.
const (
	FirstEntries  = first.EntryVersion
	SecondEntries = second.EntryVersion
	ThirdEntries  = third.EntryVersion
)

// FinalState is the format of the checkpoint that Finish returns.
const FinalState = third.StateVersion

// Share is a shard's part of a cluster.
type Share = third.Share

// Descent is how far a machine has followed its shard's splits.
type Descent = third.Descent

// Applies reports whether an earlier release wrote the entry.
func Applies(entry []byte) bool {
	return len(entry) > 0 && entry[0] >= FirstEntries && entry[0] <= ThirdEntries
}

// Opens reports whether an earlier release wrote the checkpoint.
func Opens(c replica.Checkpoint) bool {
	return len(c.State) > 0 && c.State[0] >= first.StateVersion && c.State[0] <= FinalState
}

// Machine applies each entry with the judge of the release that wrote it. Nothing can be read from it.
type Machine struct{ newest *third.Machine }

// Open starts from an earlier release's checkpoint, or from an empty one.
func Open(store replica.Store, from replica.Checkpoint, share func(set *rules.Set, placement []byte) Share) (*Machine, error) {
	m := &Machine{third.New(third.Config{Share: share})}
	return m, m.newest.Open(store, from)
}

// Apply takes an entry for which Applies holds.
func (m *Machine) Apply(index uint64, data []byte) error { return m.newest.Apply(index, data) }

// Flush reports what has failed in the machine's files.
func (m *Machine) Flush() error { return m.newest.Flush() }

// Forking returns the shard that the newest entry has founded, or nil.
func (m *Machine) Forking() *replica.Fork { return m.newest.Forking() }

// Descent describes the machine as of its newest entry.
func (m *Machine) Descent() Descent { return m.newest.Descent() }

// Checkpoint returns one in the format of the release that wrote the newest entry.
func (m *Machine) Checkpoint() (replica.Checkpoint, error) { return m.newest.Checkpoint() }

// Finish closes the machine, and returns its state in the format FinalState.
func (m *Machine) Finish() (replica.Checkpoint, error) {
	defer m.Close()
	if err := m.newest.TakeOver(); err != nil {
		return replica.Checkpoint{}, err
	}
	return m.newest.Checkpoint()
}

// Close releases its files.
func (m *Machine) Close() { m.newest.Close() }
