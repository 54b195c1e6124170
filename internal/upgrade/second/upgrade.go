package second

import (
	"bytes"
	"fmt"

	"github.com/skewmon/skewmon/internal/store/replica"
	released "github.com/skewmon/skewmon/internal/upgrade/first"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
)

// A log that the first release began is applied by that release's machine, up to the
// first entry of a newer version. Every replica hands over at that same entry. Until
// then this machine stays closed, so nothing can be read from it.

// Upgrading reports whether the machine has yet to take over from the first release's.
func (m *Machine) Upgrading() bool { return m.upgrading.Load() }

func hasVersion(data []byte, version byte) bool { return bytes.HasPrefix(data, []byte{version}) }

func (m *Machine) openReleased(from replica.Checkpoint) (err error) {
	m.upgrading.Store(true)
	m.released, err = released.Open(m.store, from, m.loadReleased)
	return err
}

func (m *Machine) loadReleased(stored entry.Rules) (released.Rules, error) {
	set, err := parseRules(stored)
	if err != nil {
		return released.Rules{}, err
	}
	share := m.shareOf(set, stored.Placement)
	return released.Rules{Set: set, Owns: share.Owns, Copied: share.Copied}, nil
}

// applyReleased reports whether the entry was the released machine's to apply. If it was
// not, this machine is open and must apply it.
func (m *Machine) applyReleased(index uint64, data []byte) (taken bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := hasVersion(data, released.EntryVersion)
	if old && m.released == nil && m.totalBytes() == 0 {
		// The release stopped before its first checkpoint.
		m.close()
		if err := m.openReleased(replica.Checkpoint{}); err != nil {
			return false, err
		}
	}
	switch {
	case m.released == nil:
		return false, nil
	case old:
		return true, m.released.Apply(index, data)
	default:
		return false, m.takeOver()
	}
}

func (m *Machine) takeOver() error {
	last, err := m.released.Checkpoint()
	m.close()
	if err == nil {
		err = m.open(last)
	}
	if err != nil {
		return fmt.Errorf("taking over the first release's data: %w", err)
	}
	m.RequestCheckpoint()
	return nil
}
