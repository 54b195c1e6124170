package shard

import (
	"fmt"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The log says which version of the judge is in charge of it: the first leader's, and then that of each
// entry.Handover. A machine with that judge applies the entries. One with an older judge stops at once.
// One with a newer judge rehearses them, which prepares it to take over. See rehearsal.go.

// Role is what a machine does with the log.
type Role uint8

// The roles. A machine keeps its role while it is closed.
const (
	Unopened Role = iota
	Judging
	// Rehearsing is that of a machine which must be handed the shard, or copy the state of one that was.
	Rehearsing
	// Outdated is that of a machine whose log has gone on to a later release.
	Outdated
)

// LogOnly reports whether the replica only stores entries and votes.
func (r Role) LogOnly() bool { return r >= Rehearsing }

// Standing is how a machine stands to the judge that is in charge.
type Standing struct {
	Role Role
	// Own is the version of its judge, and InCharge that of the log's, or 0 before the first tick.
	Own, InCharge int
	// Since is the newest handover's entry, or 0. From is the last entry that the machine has applied without rehearsing.
	Since, From uint64
	// Changed is the newest entry that proposed a split or a change of rules, or 0.
	Changed uint64
	// Floor, in a rehearsal, is an entry that a checkpoint should include, and Stale one that would spare it much replaying.
	Floor, Stale uint64
	// Unsure says that the rehearsal has met a split or an undated change of rules, of which the judge in charge may have made something else.
	// It may then take over only if no replica has a newer checkpoint.
	Unsure bool
	// Failure says why the rehearsal has stopped, or nothing.
	Failure string
}

// succession has its own lock, so that reading it never waits for the detector. The applying goroutine reads without it.
type succession struct {
	mu sync.Mutex
	Standing
	// unrecorded lists the refusals after entry recorded, floors the changes of rules, and seals the early seals. See admitted.go.
	recorded   uint64
	unrecorded []entry.Refusal
	floors     []entry.Floor
	seals      []entry.Seal
	// awaitsChange says that entry Changed is yet to be applied, and that what comes of it or of one before may turn on the judge.
	awaitsChange bool
}

func (s *succession) change(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *succession) noteApplied(index uint64) {
	if index == s.Changed {
		s.change(func() { s.awaitsChange = false })
	}
}

// Succession describes the machine as of its newest entry.
func (m *Machine) Succession() Standing {
	s := &m.succession
	s.mu.Lock()
	defer s.mu.Unlock()
	standing := s.Standing
	standing.Own = m.config.Judge.Version
	standing.Unsure = s.Unsure || s.Role == Rehearsing && s.awaitsChange
	return standing
}

// Founds is a replica.Config's.
func Founds(data []byte) bool {
	_, splits := entry.Peek(data).(*entry.Split)
	return splits
}

// take does with an entry what the machine's role calls for, and reports whether it has judged it.
func (m *Machine) take(index uint64, data []byte) (judged bool, err error) {
	if len(data) > 0 && data[0] > entry.Version {
		return false, m.outdated("the entry has format %d, and this program writes format %d", data[0], entry.Version)
	}
	if len(data) > 0 && data[0] < bridgeEntries {
		return false, tooOld("the entry has format %d", data[0])
	}
	s, first := &m.succession, entry.Peek(data)
	if entry.Changes(data) {
		dated := entry.Dated(data) && m.hasMetHold() || entry.AskedHeld(data) && m.willBeStopped()
		s.change(func() { s.Changed, s.awaitsChange = index, s.awaitsChange || !dated })
	}
	switch first := first.(type) {
	case *entry.Handover:
		if first.Since == s.Since && first.Changed == s.Changed && first.Judge >= s.InCharge {
			return m.handOver(index, data, first)
		}
	case *entry.Admitted:
		if s.InCharge == 0 {
			err = m.putInCharge(first.Judge)
		}
	}
	_, splits := first.(*entry.Split)
	switch {
	case err != nil:
		return false, err
	case s.Role == Judging, splits && m.rehearsal == nil:
		// A split runs no predicate, so straight after a checkpoint it is the same for any judge.
		return s.Role == Judging, m.applyInCharge(index, data)
	}
	return false, m.rehearse(index, data, first)
}

func (m *Machine) applyInCharge(index uint64, data []byte) error {
	err := m.apply(index, data)
	if err == nil {
		m.noteRefusals()
		m.succession.noteApplied(index)
	}
	return err
}

// putInCharge fails for a later judge than the machine's, and for one before the bridge's.
func (m *Machine) putInCharge(judge int) error {
	s, own := &m.succession, m.config.Judge.Version
	if judge > own {
		return m.outdated("the shard has gone on to judge %d, and this program has judge %d", judge, own)
	}
	if predatesBridge(judge) {
		return tooOld("judge %d is in charge", judge)
	}
	s.change(func() {
		s.InCharge = judge
		if judge != 0 && judge < own {
			s.Role = Rehearsing
		}
	})
	return nil
}

func (m *Machine) outdated(format string, args ...any) error {
	m.succession.change(func() { m.succession.Role = Outdated })
	return fmt.Errorf("%w: %s", replica.ErrOutdated, fmt.Sprintf(format, args...))
}

func (m *Machine) appendSuccession(b []byte) []byte {
	s := &m.succession
	a := entry.Admitted{Judge: s.InCharge, Through: s.From, Refused: s.unrecorded, Floors: s.floors, Seals: s.seals}
	b = a.AppendSeals(a.AppendFloors(a.Append(b)))
	return m.appendSeams(varint.AppendUints(b, s.Since, s.Changed, s.recorded))
}

// sixthState is the sixth release's stateVersion.
const sixthState = 10

// readSuccession follows the opening of the batches.
func (m *Machine) readSuccession(r *varint.Reader, version byte) error {
	s, a := &m.succession, entry.ReadAdmitted(r)
	if version > bridgeState {
		a.ReadFloors(r)
	}
	if version > sixthState {
		a.ReadSeals(r)
	}
	role := Judging
	if a.Judge != 0 && a.Judge != m.config.Judge.Version {
		role = Rehearsing
	}
	s.change(func() {
		s.Standing = Standing{Role: role, From: a.Through, Since: r.Uint(), Changed: r.Uint()}
		s.recorded, s.unrecorded, s.floors, s.seals, s.awaitsChange = r.Uint(), a.Refused, a.Floors, a.Seals, false
	})
	m.batches.handOver(s.Since)
	if err := m.putInCharge(a.Judge); err != nil {
		return err
	}
	return m.readSeams(r)
}
