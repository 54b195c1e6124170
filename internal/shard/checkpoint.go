package shard

import (
	"cmp"
	"fmt"

	"github.com/skewmon/skewmon/internal/detect"
	"github.com/skewmon/skewmon/internal/pack"
	"github.com/skewmon/skewmon/internal/replica"
	"github.com/skewmon/skewmon/internal/shard/entry"
	"github.com/skewmon/skewmon/internal/shard/history"
	"github.com/skewmon/skewmon/internal/shard/spool"
	"github.com/skewmon/skewmon/internal/vfs"
)

// stateVersion covers a checkpoint's state, and the files that it lists.
const stateVersion = 1

// replayBytes of verdicts call for a checkpoint, however few entries led to them.
const replayBytes = 128 << 20

// savedState describes the newest checkpoint.
type savedState struct {
	size               int
	oldest, verdictEnd uint64
}

// Checkpoint implements replica.Machine. The parts keep their state mostly in
// encoded form, so that this is little more than a copy.
func (m *Machine) Checkpoint() (replica.Checkpoint, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := append(make([]byte, 0, m.saved.size+m.saved.size/8+1), stateVersion)
	b = m.streams.Append(m.control.appendValues(pack.AppendUints(b, m.events)))
	b = m.verdicts.Checkpoint(m.history.Checkpoint(m.retention.append(b)))
	if b = m.control.rules.Append(b); m.detector != nil {
		b = pack.AppendBytes(b, m.detector.Checkpoint())
	}
	historyFiles, historyErr := m.historySpool.Files()
	verdictFiles, verdictErr := m.verdictSpool.Files()
	m.noteSaved(b)
	return replica.Checkpoint{Oldest: m.saved.oldest, State: b, Files: append(historyFiles, verdictFiles...)},
		cmp.Or(historyErr, verdictErr, m.unread)
}

func (m *Machine) noteSaved(state []byte) {
	m.saved = savedState{len(state), m.retention.expired.nextEntry, m.verdictSpool.End()}
}

// CheckpointDue reports whether a checkpoint would free disk space, or spare a
// restart much work. Only the applying goroutine may call it.
func (m *Machine) CheckpointDue() bool {
	return m.retention.expired.nextEntry > m.saved.oldest || m.verdictSpool.End()-m.saved.verdictEnd > replayBytes
}

// Open implements replica.Machine.
func (m *Machine) Open(store replica.Store, from replica.Checkpoint) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer func() {
		if err != nil {
			m.close()
		}
	}()
	if m.historySpool, err = spool.Open(store, "history", from.Files); err != nil {
		return err
	}
	if m.verdictSpool, err = spool.Open(store, "verdicts", from.Files); err != nil {
		return err
	}
	if err := m.restore(store, from.State); err != nil {
		return fmt.Errorf("reading the checkpoint at entry %d: %w", from.Index, err)
	}
	m.noteSaved(from.State)
	m.showGauges()
	return nil
}

// restore relies on an empty state reading as zeros, which mean a new machine.
func (m *Machine) restore(store replica.Store, state []byte) error {
	r := pack.NewReader(state)
	if version := r.Byte(); len(state) > 0 && version != stateVersion {
		return fmt.Errorf("it has format %d, and this program reads format %d", version, stateVersion)
	}
	m.events = r.Uint()
	m.control.readValues(&r)
	m.streams.Load(&r)
	m.retention.read(&r)
	m.history = history.Open(history.Source{Log: store.Log, Spool: m.historySpool, Streams: &m.streams}, &r)
	m.verdicts.Open(m.verdictSpool, &r)
	source := entry.ReadRules(&r)
	if len(state) > 0 && r.Err() != nil {
		return vfs.ErrDamaged
	}
	if source.Version == 0 {
		m.control.setRules(Rules{})
		return nil
	}
	inForce, err := m.compile(source)
	if err != nil {
		return err
	}
	m.control.setRules(inForce)
	m.detector, err = detect.Restore(m.detectorConfig(inForce.Set), r.Bytes())
	return err
}

// Close implements replica.Machine.
func (m *Machine) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.close()
}

func (m *Machine) close() {
	m.verdicts.Close()
	for _, s := range []*spool.Spool{m.historySpool, m.verdictSpool} {
		if s != nil {
			s.Close()
		}
	}
	m.state = state{}
}
