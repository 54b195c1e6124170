package shard

import (
	"cmp"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/detect"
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

// forget removes the processes that left over the given time ago, and that nothing needs.
func (m *Machine) forget(age time.Duration, t *entry.Tick) {
	gone, terms := m.detector.Forget(age), sync.OnceValue(m.terms)
	for i, name := range gone.Names {
		if m.share.Copied != nil && m.share.Copied(name) {
			_, events := m.history.Extent(gone.IDs[i])
			m.forgottenCopies += events
			continue
		}
		m.noteForgotten(gone.Stays[i].Range)
		if gone.Stays[i].Silence < t.Uncopied {
			m.lose(name, gone.Stays[i], terms())
		}
	}
	m.history.Forget(gone.IDs)
	m.retention.littered = m.retention.littered || len(gone.IDs) > 0 && m.overflows(m.retention.limit)
	m.outcome.Forgotten = append(m.outcome.Forgotten, gone.Names...)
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
	m.inspect(func(d *detect.Detector) { forgot = d.Forgot(s) })
	return forgot
}

// disownForgotten leaves it to a child's parent to count the events of the processes that were forgotten before the split.
func (m *Machine) disownForgotten() {
	m.forgottenCopies = m.events
	for _, name := range m.streams.Processes() {
		if info, kept := m.detector.Process(name); kept {
			m.forgottenCopies -= min(info.Events, m.forgottenCopies)
		}
	}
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
