package shard

import (
	"cmp"
	"fmt"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// stateVersion covers a checkpoint's state, and the files that it lists. Those from bridgeState on are read.
const stateVersion = 11

// replayBytes of verdicts call for a checkpoint, however few entries led to them.
const replayBytes = 128 << 20

// The checkpoint that follows an expiry waits restPerThousand processes, up to longestRest.
const restPerThousand, longestRest = 20 * time.Millisecond, 400 * time.Millisecond

// The machine's spools, and the prefixes of their files.
const (
	historySpool = iota
	verdictSpool
	predicateSpool
	rulesSpool
	totalsSpool
)

var spoolNames = [...]string{"history", "verdicts", "predicates", "rules", "totals"}

// savedState describes the newest checkpoint.
type savedState struct {
	size               int
	oldest, verdictEnd uint64
}

// Checkpoint implements replica.Machine. It stalls the applying of entries, so
// all that is large and does not change is in the spools.
func (m *Machine) Checkpoint() (c replica.Checkpoint, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.checkpointWanted.Store(false)
	b := m.spent[:0]
	if m.spent = nil; cap(b) < m.saved.size+m.saved.size/16 || cap(b) > 4*m.saved.size {
		b = make([]byte, 0, m.saved.size+m.saved.size/2)
	}
	b = varint.AppendInts(append(b, stateVersion), m.clusterTime)
	b = m.streams.Append(m.control.appendValues(m.hold.append(m.lineage.append(varint.AppendUints(b, m.events, m.forgottenCopies)))))
	b = m.verdicts.Checkpoint(m.history.Checkpoint(m.Eras().append(m.retention.append(b))))
	b = m.appendSuccession(m.batches.append(b))
	if c.State = m.storedRules.Checkpoint(m.times.Checkpoint(b)); m.judge != nil {
		c.State = m.judge.checkpoint(c.State)
	}
	for _, s := range m.spools {
		files, failure := s.Files()
		c.Files, err = append(c.Files, files...), cmp.Or(err, failure)
	}
	c.State = m.config.Judge.stored(c.State)
	m.noteSaved(c.State)
	c.Oldest = m.saved.oldest
	return c, err
}

// Recycle implements replica.Recycler.
func (m *Machine) Recycle(state []byte) { m.spent = state }

func (m *Machine) noteSaved(state []byte) {
	m.saved = savedState{len(state), m.retention.expired.nextEntry, m.spools[verdictSpool].End()}
}

// RequestCheckpoint makes one due.
func (m *Machine) RequestCheckpoint() { m.checkpointWanted.Store(true) }

// CheckpointDue reports whether a checkpoint was requested, or would free disk
// space, or spare a restart much work. Only the applying goroutine may call it.
func (m *Machine) CheckpointDue() bool {
	// An expiry has just gone over every process too. What waited for that is judged first.
	rested := m.retention.now-m.retention.triedAt >= min(time.Duration(m.history.Processes()/1000)*restPerThousand, longestRest)
	return m.checkpointWanted.Load() || m.retention.expired.nextEntry > m.saved.oldest && rested ||
		m.spools[verdictSpool].End()-m.saved.verdictEnd > replayBytes+4*uint64(m.saved.size)
}

// Open implements replica.Machine.
func (m *Machine) Open(store replica.Store, from replica.Checkpoint) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.store = store
	defer func() {
		if err != nil {
			m.close()
		}
	}()
	for i, name := range spoolNames {
		if m.spools[i], err = spool.Open(m.store, name, from.Files); err != nil {
			return err
		}
	}
	if err := m.restore(m.config.Judge.loaded(from.State)); err != nil {
		return fmt.Errorf("reading the checkpoint at entry %d: %w", from.Index, err)
	}
	m.noteSaved(from.State)
	m.showGauges()
	if m.succession.Role == Judging {
		m.noteDigest(from.Index)
	}
	return nil
}

// restore relies on an empty state reading as zeros, which mean a new machine.
func (m *Machine) restore(state []byte) (err error) {
	r := varint.NewReader(state)
	version := r.Byte()
	if len(state) > 0 && version < bridgeState {
		return tooOld("it has format %d", version)
	}
	if version > stateVersion {
		return m.outdated("it has format %d, and this program writes format %d", version, stateVersion)
	}
	m.clusterTime = r.Int()
	m.events, m.forgottenCopies = r.Uint(), r.Uint()
	m.lineage.read(&r)
	m.hold.read(&r)
	m.control.readValues(&r)
	m.streams.Load(&r)
	m.retention.read(&r)
	m.gauges.eras.Store(new(readEras(&r)))
	m.history = history.Open(history.Source{Log: m.store.Log, Spool: m.spools[historySpool], Streams: &m.streams}, &r)
	openVerdicts := m.verdicts.OpenSixth
	if version > 10 {
		openVerdicts = m.verdicts.Open
	}
	if err := openVerdicts(m.spools[verdictSpool], m.spools[predicateSpool], &r); err != nil {
		return err
	}
	m.batches.open(&r, &m.verdicts)
	if err := m.readSuccession(&r, version); err != nil {
		return err
	}
	m.times = bytime.Open(&m.verdicts, m.spools[verdictSpool], m.spools[totalsSpool], &r)
	var stored []byte
	if m.storedRules, stored, err = spool.OpenBlob(m.spools[rulesSpool], &r); err != nil {
		return err
	}
	judged := r.Take(uint64(r.Len()))
	if len(state) > 0 && r.Err() != nil {
		return vfs.ErrDamaged
	}
	if len(stored) == 0 {
		m.control.setRules(Rules{})
		return nil
	}
	newest, err := readStored(stored)
	if err == nil {
		newest.Set, err = parseRules(newest.Rules)
	}
	if err != nil {
		return err
	}
	if len(judged) == 0 {
		return vfs.ErrDamaged
	}
	m.share = m.shareOf(newest.Set, newest.Placement)
	m.control.setRules(newest)
	if err := m.openJudge(&newest, judged); err != nil {
		return err
	}
	if m.showLeastSilence(); version > sixthState {
		return nil
	}
	var changes []int64
	for _, v := range newest.appliedFrom(0) {
		changes = append(changes, v.Since)
	}
	if err := m.times.EndForsaken(changes); err != nil || version < sixthState {
		return err
	}
	return m.recallWitnesses(newest.Set)
}

// Close implements replica.Machine.
func (m *Machine) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.close()
}

func (m *Machine) close() {
	// A rehearsal's request would be met at the first entry, before the next learns who is in charge. The replay asks again.
	m.checkpointWanted.Store(false)
	m.digests.forget()
	m.batches.close(&m.verdicts)
	for _, s := range m.spools {
		if s != nil {
			s.Close()
		}
	}
	m.state = state{}
}
