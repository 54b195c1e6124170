package third

import (
	"maps"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
)

// Two full shards may each wait for a process that the other refuses, and so does not find silent. So a
// full shard pleads with the homes of those that it waits for. A plea is a silence that is not yet due.
// A home that stays full then treats the process as one of its own laggards.
// Pleas decide only who is admitted, and when a seal is proposed, so no checkpoint holds them.

// plea has the log times of the first and last pleas for a process, and from which it has been free to send nextSeq.
type plea struct {
	first, last, free    time.Duration
	incarnation, nextSeq uint64
}

type pleas struct {
	mu  sync.Mutex
	now time.Duration
	of  map[string]plea
}

// silence seals a process, or takes a plea for it.
func (m *Machine) silence(s *entry.Silence) {
	if m.detector == nil {
		return
	}
	m.detector.Seal(detect.Silence(*s))
	if here, awaited := m.detector.Silence(s.Process); awaited && here.Incarnation == s.Incarnation && here.NextSeq == s.NextSeq {
		m.pleas.add(s, m.retention.now)
	}
}

func (ps *pleas) add(s *entry.Silence, now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, renewed := ps.of[s.Process]
	if !renewed {
		p.first = now
	}
	if !renewed || p.incarnation != s.Incarnation || p.nextSeq != s.NextSeq {
		p.free, p.incarnation, p.nextSeq = max(now, p.first+fullSilence), s.Incarnation, s.NextSeq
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

// turnOf returns where a process stood at the last plea, if one was made. It may save its next frame at once, or both shards would
// stand still while backlogs grow. It is granted more only after the shard's own laggards, since they may free that for all.
func (ps *pleas) turnOf(process string) (turn Next, made, granted bool) {
	p, now, made := ps.get(process)
	return Next{p.incarnation, p.nextSeq}, made, made && now-p.first >= fullSilence
}

// knock begins a process's turn again, since a node that had missed the first pleas has refused it.
func (ps *pleas) knock(process string, now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p, made := ps.of[process]; made {
		p.free = max(p.free, now)
		ps.of[process] = p
	}
}

// Forsaken reports whether a process that was pleaded for has had its turn, and has stayed where it was.
func (m *Machine) Forsaken(s entry.Silence) bool {
	p, now, made := m.pleas.get(s.Process)
	return made && p.incarnation == s.Incarnation && p.nextSeq == s.NextSeq && now-p.free >= fullSilence
}

// Obstructs reports whether the budget is used up, and the oldest step waits for a process.
func (m *Machine) Obstructs(process string) bool {
	_, awaited := m.laggards()[process]
	return awaited
}
