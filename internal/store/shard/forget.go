package shard

import (
	"cmp"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// mostForOthers is the count of processes past which none is kept for another shard's sake.
const mostForOthers = 1 << 18

// keptForOthers is how long those that have left are kept, because another shard may have yet to copy them, or this one their partners.
func (m *Machine) keptForOthers(t *entry.Tick) time.Duration {
	if m.overflows(m.retention.limit) && m.pastBudget() || m.history.Processes() > mostForOthers {
		return 0
	}
	return t.Uncopied
}

// noteGone follows the forgetting of a process, before the history's, and reports whether it was one of the shard's own.
func (m *Machine) noteGone(name string, id uint32, life event.Range) (own bool) {
	m.outcome.Forgotten = append(m.outcome.Forgotten, name)
	if m.copies(name) {
		_, events := m.history.Extent(id)
		m.forgottenCopies += events
		return false
	}
	m.noteForgotten(life)
	return true
}

// copies reports whether a process's home is another shard.
func (m *Machine) copies(process string) bool {
	return m.share.Copied != nil && m.share.Copied(process)
}

const forgottenKey = "forgotten"

// forgottenTime spans the lives of the shard's own processes that it has forgotten.
func (m *Machine) forgottenTime() (_ past.Period, version uint64) {
	value, version := m.Get(forgottenKey)
	r := varint.NewReader(value)
	return past.Period{From: r.Int(), To: r.Int()}, version
}

// noteForgotten leaves out the future, or one fast clock would mark all of the present as expired.
func (m *Machine) noteForgotten(life event.Range) {
	p, version := m.forgottenTime()
	p = p.Join(past.Between(life.Lo, min(life.Hi, cmp.Or(m.clusterTime, past.Latest))+1))
	m.control.put(&entry.Put{Key: forgottenKey, Value: varint.AppendInts(nil, p.From, p.To), IfVersion: version}, m.outcome.Index)
}

// Forgot reports whether a stream is one of a process that was forgotten lately.
func (m *Machine) Forgot(s event.Stream) (forgot bool) {
	m.look(func() { forgot = m.senders.Forgot(s) })
	return forgot
}

// disownForgotten leaves it to a child's parent to count the events of the processes that were forgotten before the split.
func (m *Machine) disownForgotten() {
	m.forgottenCopies = m.events
	for _, name := range m.streams.Processes() {
		if info, kept := m.senders.Process(name); kept {
			m.forgottenCopies -= min(info.Events, m.forgottenCopies)
		}
	}
}

// Copies counts the processes of other shards that are kept here, and all events that were ever copied.
func (m *Machine) Copies() (processes int, events uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.judge == nil || m.share.Copied == nil {
		return 0, 0
	}
	for _, name := range m.streams.Processes() {
		if info, kept := m.senders.Process(name); kept && m.share.Copied(name) {
			processes, events = processes+1, events+info.Events
		}
	}
	return processes, events + m.forgottenCopies
}
