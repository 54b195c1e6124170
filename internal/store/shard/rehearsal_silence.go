package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// To give up on a member ends its groups, and begins others. A fence goes by those names, so a rehearsal must give up where the
// judge in charge did. That follows from the log's ticks and max_silence, except in a full shard, which excuses some silences
// and cuts others short. The ticks record the latter, or see rehearsal_seals.go.
// A rehearsal that finds it has been too quick goes back to its checkpoint, and then gives up on nobody.
// All of this follows from the checkpoint and the log alone, so every heir does the same.

// mayGiveUp reports whether the machine seals its silent processes.
func (m *Machine) mayGiveUp() bool {
	return m.rehearsal == nil || !slices.Contains(m.patientAfter, m.succession.From)
}

// mayMissGiveUps reports whether the judge in charge may have sealed a process that a rehearsal has not. The fifth release's looked at other moments.
func (m *Machine) mayMissGiveUps() bool {
	return m.rehearsal != nil && (!m.mayGiveUp() || m.rehearsal.former == BridgeJudge)
}

// repeatSeals follows a tick.
func (m *Machine) repeatSeals() {
	r := m.rehearsal
	if r == nil {
		return
	}
	r.ticks = append(r.ticks, tickAt{m.outcome.Index, m.senders.Now()})
	for _, seal := range r.sealed[m.outcome.Index] {
		if s := m.senders.Find(seal.Process); s != nil {
			m.judge.giveUpAt(s, seal.Until)
		}
	}
	delete(r.sealed, m.outcome.Index)
}

// rehearseSealed is for a frame that the seal of a stream shuts out, but the judge in charge is not known to have refused.
// It may be acknowledged.
func (m *Machine) rehearseSealed(stream event.Stream) {
	if r := m.rehearsal; r != nil && r.gaveUp[stream] && m.mayGiveUp() {
		m.patientAfter, r.overran = append(m.patientAfter, m.succession.From), true
	}
}
