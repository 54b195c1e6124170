package shard

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/upgrade"
)

// An entry that an earlier release wrote is applied by that release's machine. At the first
// entry of this release, that machine hands over its checkpoint, so every replica hands
// over at the same entry. Until then this machine stays closed, and nothing can be read from it.

// Upgrading reports whether the machine has yet to take over from an earlier release's.
func (m *Machine) Upgrading() bool { return m.upgrading.Load() }

func (m *Machine) openStandIn(from replica.Checkpoint) error {
	m.upgrading.Store(true)
	standIn, err := upgrade.Open(m.store, from, func(set *rules.Set, placement []byte) upgrade.Share {
		s := m.shareOf(set, placement)
		return upgrade.Share{Shard: s.Shard, Shards: s.Shards, Owns: s.Owns, Copied: s.Copied, Place: s.Place}
	})
	if err == nil {
		m.standIn = standIn
	}
	return err
}

// applyOld reports whether the entry was an earlier release's to apply. If it was
// not, this machine is open and must apply it.
func (m *Machine) applyOld(index uint64, data []byte) (taken bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch old := upgrade.Applies(data); {
	case old && m.standIn == nil && m.totalBytes() == 0:
		// The release stopped before its first checkpoint, or this replica began empty.
		m.close()
		err = m.openStandIn(replica.Checkpoint{})
	case !old && m.standIn != nil:
		err = m.takeOver()
	}
	if err != nil || m.standIn == nil {
		return false, err
	}
	err = m.standIn.Apply(index, data)
	// The node must know whose entries these are, to plant a shard that they found.
	d := m.standIn.Descent()
	m.gauges.descent.Store(&Descent{Shard: d.Shard, Shards: d.Shards, Parted: d.Parted, Inherited: d.Inherited})
	return true, err
}

func (m *Machine) takeOver() error {
	last, err := m.standIn.Finish()
	m.close()
	if err == nil {
		err = m.open(last)
	}
	if err != nil {
		return fmt.Errorf("taking over an earlier release's data: %w", err)
	}
	m.RequestCheckpoint()
	return nil
}
