package second

import "time"

// forget removes the processes that left over the given time ago, and that nothing needs.
func (m *Machine) forget(age time.Duration) {
	gone := m.detector.Forget(age)
	for i, name := range gone.Names {
		if m.share.Copied != nil && m.share.Copied(name) {
			_, events := m.history.Extent(gone.IDs[i])
			m.forgottenCopies += events
		}
	}
	m.history.Forget(gone.IDs)
	m.outcome.Forgotten = append(m.outcome.Forgotten, gone.Names...)
}

// Copies counts the processes of other shards that are kept here, and all events that were ever copied.
func (m *Machine) Copies() (processes int, events uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.detector == nil || m.share.Copied == nil {
		return 0, 0
	}
	for _, name := range m.streams.Processes() {
		if info, kept := m.detector.Process(name); kept && m.share.Copied(name) {
			processes, events = processes+1, events+info.Events
		}
	}
	return processes, events + m.forgottenCopies
}
