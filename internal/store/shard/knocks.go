package shard

import (
	"maps"
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// knockAfter is the least silence that is worth an entry to end. With the second
// after which a sender is told to retry, it stays under minSilence.
const knockAfter = minSilence / 4

// Knocks picks the processes of a refused request that seem silent, given where each goes on after it.
// A later run counts too, since a seal would close the time of its events. One that is further has another sender. One that keeps the shard full cannot be waited for.
func (m *Machine) Knocks(ends map[string]Next) (knocks []entry.Knock) {
	m.look(func() {
		for process, end := range ends {
			s, awaited := m.senders.Silence(process)
			goesOn := s.Incarnation < end.Incarnation || s.Incarnation == end.Incarnation && s.NextSeq <= end.Seq
			if awaited && s.For >= knockAfter && goesOn && !m.Obstructs(process) {
				knocks = append(knocks, entry.Knock(process))
			}
		}
	})
	return knocks
}

func (m *Machine) knock(process string) {
	if m.judge != nil {
		m.senders.EndSilence(process)
	}
}

// passes let some refused requests into a full shard. They decide only who is admitted, so no checkpoint holds them.
type passes struct {
	mu   sync.Mutex
	upTo map[string]Next
}

// Pass admits the resend of a refused request, if the shard waits for the next events of any of its processes.
// The client sends those only once all of this is saved, so to refuse it again would end in a seal.
// A pass ends no silence: a dead process is sealed, however often its last events are repeated.
func (m *Machine) Pass(ends map[string]Next) {
	for process, end := range ends {
		if next, awaited := m.awaits(process); awaited && next.Incarnation == end.Incarnation && next.Seq <= end.Seq {
			m.passes.add(ends)
			return
		}
	}
}

func (p *passes) add(ends map[string]Next) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.upTo == nil {
		p.upTo = map[string]Next{}
	}
	maps.Copy(p.upTo, ends)
}

func (p *passes) cover(f *event.Frame) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	end := p.upTo[f.Process]
	return f.Incarnation == end.Incarnation && f.Seq < end.Seq
}

func (p *passes) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.upTo = nil
}
