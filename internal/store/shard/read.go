package shard

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// Verdicts returns the shard's verdict log, for reading.
func (m *Machine) Verdicts() *verdictlog.Log { return &m.verdicts }

// Handle returns the short name by which an entry may refer to a stream, or 0.
func (m *Machine) Handle(s event.Stream) entry.Handle { return m.streams.Handle(s) }

// look calls a function between two entries, if the shard has a judge.
func (m *Machine) look(at func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.judge != nil {
		at()
	}
}

// Process describes a process, and reports whether any of its events are kept here.
// One that was forgotten lately is Sealed all the same.
func (m *Machine) Process(name string) (info admission.Info, ok bool) {
	m.look(func() { info, ok = m.senders.Process(name) })
	return info, ok
}

// Processes lists those that have saved anything here and are not forgotten, oldest first.
func (m *Machine) Processes() []string { return m.streams.Processes() }

// Position returns where an event is among its process's, if it was saved.
func (m *Machine) Position(s event.Stream, seq uint64) (pos uint64, ok bool) {
	m.look(func() { pos, ok = m.senders.Position(s, seq) })
	return pos, ok
}

// Beyond returns the position of the first event that comes after the named one, saved here or not.
func (m *Machine) Beyond(s event.Stream, seq uint64) (pos uint64) {
	m.look(func() { pos = m.senders.Beyond(s, seq) })
	return pos
}

// A report stalls the shard for a time that grows with its predicates. One that
// took long is shared for reportReuse times as long, however many ask.
const (
	slowReport  = 2 * time.Millisecond
	reportReuse = 20
	reportLimit = 1000
)

type sharedReport struct {
	mu      sync.Mutex
	report  standing.Report
	limit   int
	expires time.Time
}

// Report describes the predicates and clocks, with at most limit waits, and at least
// that many troubled predicates of each kind. With many predicates it may be a few seconds old.
func (m *Machine) Report(limit int) standing.Report {
	s := &m.report
	s.mu.Lock()
	defer s.mu.Unlock()
	if limit > s.limit || time.Now().After(s.expires) {
		s.report, s.limit = standing.Report{}, max(limit, reportLimit)
		m.look(func() {
			began := time.Now()
			s.report = m.judge.report(s.limit)
			if took := time.Since(began); took > slowReport && s.report.Predicates > reportLimit {
				s.expires = began.Add(reportReuse * took)
			}
		})
	}
	r := s.report
	r.Troubled, r.Waits = slices.Clone(r.Troubled), slices.Clone(r.Waits[:min(len(r.Waits), limit)])
	r.Clocks = slices.Clone(r.Clocks)
	return r
}

// Extent returns the positions of a process's oldest kept event, and of the
// event that it will save next.
func (m *Machine) Extent(process string) (first, end uint64) {
	m.look(func() {
		if info, ok := m.senders.Process(process); ok {
			first, end = m.history.Extent(info.ID)
		}
	})
	return first, end
}

// Chunk reads the chunk that holds a position. It fails with io.EOF if that is
// not saved yet, and otherwise perhaps with history.ErrExpired or ErrClosed.
func (m *Machine) Chunk(process string, pos uint64) (history.Chunk, error) {
	return m.ChunkIf(process, pos, nil)
}

// ChunkOf is Chunk, for a position that was saved when the given incarnation was the newest. It has expired if the name was forgotten since.
func (m *Machine) ChunkOf(process string, newest, pos uint64) (history.Chunk, error) {
	c, err := m.Chunk(process, pos)
	if errors.Is(err, io.EOF) || err == nil && c.Postdates(newest) {
		return history.Chunk{}, history.ErrExpired
	}
	return c, err
}

// ChunkIf is Chunk, but fails with history.ErrNoRoom unless admit accepts the chunk's size.
func (m *Machine) ChunkIf(process string, pos uint64, admit func(bytes int) bool) (history.Chunk, error) {
	var tried history.Lookup
	var failure error
	for attempt := 0; ; attempt++ {
		lookup, err := m.locate(process, pos)
		if err != nil {
			return history.Chunk{}, err
		}
		// The chunk may have expired, or been moved, during any read.
		if attempt >= 2 && lookup.Includes(tried) {
			return history.Chunk{}, failure
		}
		c, err := lookup.If(admit).Read()
		if err == nil || errors.Is(err, io.EOF) || errors.Is(err, history.ErrNoRoom) {
			return c, err
		}
		tried, failure = lookup, err
	}
}

func (m *Machine) locate(process string, pos uint64) (history.Lookup, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.history == nil {
		return history.Lookup{}, history.ErrClosed
	}
	if m.judge != nil {
		if info, ok := m.senders.Process(process); ok {
			return m.history.Locate(info.ID, pos), nil
		}
	}
	return history.Lookup{}, io.EOF
}

// Events passes a process's events to yield, from a position up to the last one
// saved before the call. An event is valid during the call, which may block.
func (m *Machine) Events(process string, pos uint64, yield func(*event.Event) error) error {
	if _, err := m.locate(process, pos); errors.Is(err, history.ErrClosed) {
		return err
	}
	for info, _ := m.Process(process); pos < info.Events; {
		c, err := m.ChunkOf(process, info.Incarnation, pos)
		if err == nil {
			err = c.Events(pos, info.Events, yield)
		}
		if err != nil {
			return err
		}
		pos = c.End
	}
	return nil
}

// Judging reports whether a read should wait for the detector to finish with the entries that were applied.
func (m *Machine) Judging() bool {
	judging := m.halted.Load()
	if !judging && m.Backlog() {
		m.look(func() { judging = m.judge.deciding() })
	}
	return judging
}
