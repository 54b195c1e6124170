package shard

import (
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Last events that were copied forward are not all charged, so they can crowd a shard in which no
// expiry is due. If their processes leave, only new names might bring one on, and those are refused.
// So a crowded shard forgets those that have left, and expires what it has written up to then.

// sweepAfter is how long a crowded shard still keeps a process that has left, and then what it is to expire.
const sweepAfter = 5 * time.Second

// crowded reports whether what is copied forward has taken the shard past its limit.
func (m *Machine) crowded() bool {
	return m.overflows(m.retention.limit) && m.keptBytes() > m.retention.limit && m.pastBudget()
}

func (r *retention) sweeping() bool {
	return r.sweptTo > 0 && len(r.marks) > 0 && r.marks[0].at <= r.sweptTo
}

// sweep looks once a second for what a crowded shard could be rid of. It does so
// also while an earlier sweep is under way, since that may be held up by a silent process.
func (m *Machine) sweep(t *entry.Tick) error {
	r := &m.retention
	if !m.crowded() || r.now/time.Second == (r.now-t.Elapsed)/time.Second {
		return nil
	}
	err := m.judge.sweep(t)
	if r.littered && !r.sweeping() && len(r.marks) < maxMarks {
		m.mark()
		r.littered, r.sweptTo = false, r.now
	}
	return err
}

// isWorthSealing says whether to seal the silent processes that keep some who have left, flagged by their IDs, from being
// forgotten, as a full shard would. That must free a step of the limit, and those that stay must leave one free.
func (m *Machine) isWorthSealing(awaited []string, lingering []bool) bool {
	// Those that are sealed are forgotten too, unless the rules list them.
	sealed := map[uint32]bool{}
	for _, name := range awaited {
		if info, kept := m.senders.Process(name); kept {
			sealed[info.ID] = !m.judge.lists(name)
		}
	}
	var staying, freed uint64
	for id, left := range lingering {
		switch size := m.history.NewestBytes(uint32(id)); {
		case left:
			freed += size
		case !sealed[uint32(id)]:
			staying += size
		}
	}
	limit := m.retention.limit
	return freed >= limit/steps && staying+limit/steps <= limit
}
