// Package third is the shard's state machine as the third release ran it, frozen.
//
// It applies the entries of version 4, and passes older ones to packages first and second.
// Only its imports, its name and this file differ from that release's. Nothing here may
// change, not even to mend a fault.
package third

import "github.com/skewmon/skewmon/internal/upgrade/format/entry"

// The formats that the third release wrote.
const (
	EntryVersion = entry.Version
	StateVersion = stateVersion
)

// TakeOver does what the first entry of this release would: it ends an earlier release's turn, if that still lasts.
func (m *Machine) TakeOver() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.standIn == nil {
		return nil
	}
	return m.handOver(nil)
}
