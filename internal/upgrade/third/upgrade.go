package third

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/replica"
	released "github.com/skewmon/skewmon/internal/upgrade/first"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/second"
)

// An entry that an earlier release wrote is applied by that release's machine. At the first
// entry of a newer version, that machine hands its checkpoint to the next, so every replica
// hands over at the same entry. Until the present machine takes over it stays closed, and
// nothing can be read from it.

// frozenMachine is an earlier release's.
type frozenMachine interface {
	Apply(index uint64, data []byte) error
	Checkpoint() (replica.Checkpoint, error)
	Close()
}

// release is an earlier one, with the formats that it wrote.
type release struct {
	entryVersion, stateVersion byte
	// open also takes the checkpoint of a release before it.
	open func(*Machine, replica.Checkpoint) (frozenMachine, error)
}

var releases = []release{
	{released.EntryVersion, released.StateVersion, (*Machine).openFirst},
	{second.EntryVersion, second.StateVersion, (*Machine).openSecond},
}

// standIn is the machine of an earlier release, while it replays that release's entries.
type standIn struct {
	frozenMachine
	entryVersion byte
}

// Upgrading reports whether the machine has yet to take over from an earlier release's.
func (m *Machine) Upgrading() bool { return m.upgrading.Load() }

func hasVersion(data []byte, version byte) bool { return bytes.HasPrefix(data, []byte{version}) }

// releaseThat returns the earlier release that passes the test, or nil.
func releaseThat(wrote func(release) bool) *release {
	if i := slices.IndexFunc(releases, wrote); i >= 0 {
		return &releases[i]
	}
	return nil
}

// openAs opens the machine of an earlier release, or the present one if r is nil.
func (m *Machine) openAs(r *release, from replica.Checkpoint) error {
	if r == nil {
		return m.open(from)
	}
	m.upgrading.Store(true)
	machine, err := r.open(m, from)
	if err == nil {
		m.standIn = &standIn{machine, r.entryVersion}
	}
	return err
}

func (m *Machine) openFirst(from replica.Checkpoint) (frozenMachine, error) {
	return released.Open(m.store, from, func(stored entry.Rules) (released.Rules, error) {
		set, err := parseRules(stored)
		if err != nil {
			return released.Rules{}, err
		}
		share := m.shareOf(set, stored.Placement)
		return released.Rules{Set: set, Owns: share.Owns, Copied: share.Copied}, nil
	})
}

func (m *Machine) openSecond(from replica.Checkpoint) (frozenMachine, error) {
	machine := second.New(second.Config{Share: func(set *rules.Set, placement []byte) second.Share {
		s := m.shareOf(set, placement)
		return second.Share{Shard: s.Shard, Shards: s.Shards, Owns: s.Owns, Copied: s.Copied, Place: s.Place}
	}})
	return machine, machine.Open(m.store, from)
}

// applyOld reports whether the entry was an earlier release's to apply. If it was
// not, this machine is open and must apply it.
func (m *Machine) applyOld(index uint64, data []byte) (taken bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	writer := releaseThat(func(r release) bool { return hasVersion(data, r.entryVersion) })
	switch {
	case m.standIn == nil && writer != nil && m.totalBytes() == 0:
		// The release stopped before its first checkpoint, or this replica began empty.
		m.close()
		err = m.openAs(writer, replica.Checkpoint{})
	case m.standIn != nil && (writer == nil || writer.entryVersion > m.standIn.entryVersion):
		err = m.handOver(writer)
	}
	if err != nil || m.standIn == nil {
		return false, err
	}
	err = m.standIn.Apply(index, data)
	if splits, ok := m.standIn.frozenMachine.(*second.Machine); ok {
		// The node must know whose entries these are, to plant a shard that they found.
		d := splits.Descent()
		m.gauges.descent.Store(&Descent{Shard: d.Shard, Shards: d.Shards, Parted: d.Parted, Inherited: d.Inherited})
	}
	return true, err
}

func (m *Machine) handOver(to *release) error {
	last, err := m.standIn.Checkpoint()
	m.close()
	if err == nil {
		err = m.openAs(to, last)
	}
	if err != nil {
		return fmt.Errorf("taking over an earlier release's data: %w", err)
	}
	m.RequestCheckpoint()
	return nil
}

// Flush reports what has failed in the stand-in's files, if it can tell.
func (s *standIn) Flush() error {
	if m, ok := s.frozenMachine.(replica.Machine); ok {
		return m.Flush()
	}
	return nil
}

// Forking implements replica.Forker. The first release had no splits.
func (s *standIn) Forking() *replica.Fork {
	if m, ok := s.frozenMachine.(replica.Forker); ok {
		return m.Forking()
	}
	return nil
}
