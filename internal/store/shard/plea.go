package shard

import (
	"maps"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Two full shards may each wait for a process that the other refuses, and so does not find silent. So a
// full shard pleads with the homes of those that it waits for. A plea is a silence that is not yet due.
// A home that is full then treats the process as one of its own laggards.
// Pleas decide only who is admitted, and when a seal is proposed, so no checkpoint holds them.

// plea has the log times of the last plea for a process, and from which it has been free to send nextSeq.
type plea struct {
	last, free           time.Duration
	incarnation, nextSeq uint64
}

type pleas struct {
	mu  sync.Mutex
	now time.Duration
	of  map[string]plea
}

// silence seals a process, or takes a plea for it.
func (m *Machine) silence(s *entry.Silence) {
	if m.judge == nil || !m.mayGiveUp() && !m.copies(s.Process) {
		return
	}
	m.judge.seal(admission.Silence(*s))
	if here, awaited := m.senders.Silence(s.Process); awaited && here.Incarnation == s.Incarnation && here.NextSeq == s.NextSeq {
		m.pleas.add(s, m.retention.now)
	}
}

func (ps *pleas) add(s *entry.Silence, now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, renewed := ps.of[s.Process]
	if !renewed || p.incarnation != s.Incarnation || p.nextSeq != s.NextSeq {
		p.free, p.incarnation, p.nextSeq = now, s.Incarnation, s.NextSeq
	}
	if p.last = now; ps.of == nil {
		ps.of = map[string]plea{}
	}
	ps.of[s.Process] = p
}

// age drops the pleas that are no longer made, and all once the shard has room.
func (ps *pleas) age(now time.Duration, full bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.now = now
	maps.DeleteFunc(ps.of, func(_ string, p plea) bool { return !full || now-p.last > fullSilence })
}

func (ps *pleas) get(process string) (p plea, now time.Duration, made bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, made = ps.of[process]
	return p, ps.now, made
}

// Forsaken reports whether a process that was pleaded for has stayed where it was, though it was admitted.
func (m *Machine) Forsaken(s entry.Silence) bool {
	p, now, made := m.pleas.get(s.Process)
	return made && p.incarnation == s.Incarnation && p.nextSeq == s.NextSeq && now-p.free >= fullSilence
}
