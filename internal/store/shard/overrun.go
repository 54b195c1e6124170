package shard

import (
	"errors"
	"slices"
	"time"
)

// A judge that rehearses may have decided more than the one in charge had, and so have passed the date of a change
// of rules. The replica then goes back to its checkpoint, and this time the judge rests just before that change.
// Rests follow from the checkpoint and the log alone, so that all heirs take the same.

var errOverrun = errors.New("the rehearsal has gone on without a change of rules, a process or a seal that the judge in charge had, and will allow for that the next time")

// pace is how far a rehearsal had decided, about once a second.
type pace struct {
	floors  []floorAt
	notedAt time.Duration
	overran bool
}

type floorAt struct {
	index uint64
	floor int64
}

// rest says that in a rehearsal which follows entry from, no predicate runs between entries after and before.
type rest struct{ from, after, before uint64 }

func (m *Machine) rests(index uint64) bool {
	return m.config.Judge.rests(index) || m.restsAsPlanned(index)
}

func (m *Machine) restsAsPlanned(index uint64) bool {
	return m.rehearsal != nil && slices.ContainsFunc(m.plannedRests, func(r rest) bool {
		return r.from == m.succession.From && r.after < index && index < r.before
	})
}

// notePace follows each entry of a rehearsal.
func (m *Machine) notePace(index uint64) error {
	p := &m.rehearsal.pace
	if p.overran {
		return errOverrun
	}
	if m.retention.now-p.notedAt >= time.Second {
		p.floors, p.notedAt = append(p.floors, floorAt{index, m.Floor()}), m.retention.now
	}
	return nil
}

// planRest is for a change whose date has been passed. It reports false if no rest can help that.
func (m *Machine) planRest(date int64) bool {
	r := rest{from: m.succession.From, before: m.outcome.Index}
	if slices.ContainsFunc(m.plannedRests, func(tried rest) bool { return tried.from == r.from && tried.before >= r.before }) {
		return false
	}
	for _, at := range m.rehearsal.floors {
		if at.floor <= date {
			r.after = at.index
		}
	}
	m.plannedRests, m.rehearsal.overran = append(m.plannedRests, r), true
	return true
}
