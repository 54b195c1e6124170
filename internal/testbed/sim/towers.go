package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/outbox"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// Towers is the product's own workload. Senders feed an execution from the
// oracle through each node's outbox into a real shard, and never resend what
// was acknowledged. All replicas must publish one sequence of verdicts, and the
// oracle must accept it.
type Towers struct {
	world     *World
	execution *oracle.Execution
	senders   []*sender
	monitors  map[uint64]*monitor
	retain    time.Duration
	// verdicts is what a subscriber got, moving to whichever node was ahead.
	verdicts []verdict.Verdict
	// cursor is the ordinal that it has passed. That is no count, since a group's spans leave some unused.
	cursor uint64
	// digests is the checksum of the verdicts after each entry, as first seen anywhere.
	digests map[uint64]digest
	hurry   bool
	// logTime is the time by the log's ticks, as of entry newest.
	logTime time.Duration
	newest  uint64
}

const tickEvery, reportWithin = 50 * ms, 10 * time.Second

type digest struct {
	count uint64
	sum   uint32
}

// monitor is what a node process holds besides its replica.
type monitor struct {
	*Node
	shard  *shard.Machine
	outbox *outbox.Outbox
	tickAt time.Duration
}

// NewTowers returns a Towers.
func NewTowers(w *World) Workload {
	coin := func() bool { return w.chance(0.5) }
	t := &Towers{world: w, monitors: map[uint64]*monitor{}, digests: map[uint64]digest{}}
	t.execution = oracle.Generate(w.Rand.Uint64(), oracle.Features{
		Processes: 3 + w.Rand.IntN(2), Actions: 500, Bounds: oracle.Bounds(w.Rand.IntN(4)),
		Hub: coin(), Wide: w.chance(0.2), Errors: coin(), Unsteady: coin(), Restarts: coin(),
	}).Run()
	t.execution.Sealed, t.execution.Doubting = true, true
	if t.senders = newSenders(t); w.chance(0.7) {
		t.retain = time.Second
	}
	return t
}

// NewMachine implements Workload.
func (t *Towers) NewMachine(n *Node) replica.Machine {
	m := &monitor{Node: n, outbox: outbox.New(t.world.Rand.Uint64() | 1)}
	m.shard = shard.New(shard.Config{Applied: func(o *shard.Outcome) { t.applied(m, o) }})
	t.monitors[n.ID] = m
	return m.shard
}

// Leader implements outbox.Log.
func (m *monitor) Leader() (id, term uint64) {
	s := m.Status()
	return s.Leader, s.Term
}

// Backlog implements outbox.Log.
func (m *monitor) Backlog() int64 { return m.core.Backlog() }

// Lags implements outbox.Log.
func (m *monitor) Lags() bool { return m.core.Lags() }

// Offer implements Workload.
func (t *Towers) Offer(n *Node) {
	m, now := t.monitors[n.ID], t.world.now
	if n.Status().Leader == n.ID && now >= m.tickAt {
		var b entry.Builder
		if b.Start(entry.ID{}); m.shard.Rules().Version == 0 {
			b.Rules(entry.Rules{Version: 1, Source: t.execution.Rules()})
		}
		b.Tick(entry.Tick{Elapsed: tickEvery, Retain: t.retain})
		b.Steps(entry.Steps(now / tickEvery % 3))
		_ = n.Propose(b.Bytes()) // the next tick will do as well
		m.tickAt = now + tickEvery
		m.proposeVerdicts()
	}
	if m.shard.Rules().Version > 0 {
		for _, s := range t.senders {
			s.offer(m)
		}
	}
	m.outbox.Step(m, now)
}

// proposeVerdicts does not wait for the last batch, so that some overlap, and must be passed over.
func (m *monitor) proposeVerdicts() {
	v, err := m.shard.Batch(m.shard.Verdicts().Released(), math.MaxUint64, 1<<10)
	if err == nil && v.Last > v.After {
		var b entry.Builder
		b.Start(entry.ID{})
		b.Verdicts(v)
		_ = m.Propose(b.Bytes()) // the next will do as well
	}
}

func (t *Towers) applied(m *monitor, o *shard.Outcome) {
	w, log := t.world, m.shard.Verdicts()
	w.history.applied = max(w.history.applied, o.Index)
	if o.Err != nil {
		w.Failf("node %d passed over entry %d: %v", m.ID, o.Index, o.Err)
	}
	if o.Overruled {
		w.Failf("P4: node %d had other verdicts than the batch in entry %d", m.ID, o.Index)
	}
	count, sum := log.Digest()
	if !agrees(t.digests, o.Index, digest{count, sum}) {
		w.Failf("P4: after entry %d node %d has verdicts %v, and another had %v", o.Index, m.ID, digest{count, sum}, t.digests[o.Index])
	}
	if o.Index > t.newest {
		t.follow(m.shard, o)
	}
	if log.Released() > t.cursor {
		t.subscribe(m)
	}
	m.outbox.Applied(o.ID, func(frame int) wire.Outcome {
		switch r := o.Results[frame]; r.Status {
		case admission.Saved, admission.Duplicate:
			return wire.Outcome{Code: wire.Saved}
		case admission.Malformed:
			w.Failf("node %d refused a good frame: %v", m.ID, r.Err)
		}
		return wire.Outcome{Code: wire.Skipped}
	}, w.now)
}

func (t *Towers) subscribe(m *monitor) {
	r := m.shard.Verdicts().NewReleasedReader(t.cursor, nil, nil)
	defer r.Close()
	// After a failed read, a later entry or another node supplies the rest.
	for more := true; more; {
		more, _ = r.Read(func(v *verdict.Verdict) {
			kept := *v
			kept.Intervals = slices.Clone(v.Intervals)
			t.verdicts = append(t.verdicts, kept)
			t.world.Stats["verdicts"]++
		})
	}
	t.cursor = r.Passed()
}

// Settled implements Workload.
func (t *Towers) Settled() bool {
	t.hurry = true
	if slices.ContainsFunc(t.senders, func(s *sender) bool { return s.saved < len(s.frames) }) {
		return false
	}
	return !slices.ContainsFunc(t.world.members, func(id uint64) bool {
		m := t.monitors[id].shard
		_, last := m.Verdicts().Bounds()
		return m.Backlog() || last != t.cursor
	})
}

// Audit implements Workload.
func (t *Towers) Audit(n *Node) error {
	for _, s := range t.senders {
		if err := s.audit(t.monitors[n.ID].shard); err != nil {
			return err
		}
	}
	if n.ID != t.world.members[0] {
		return nil // the verdicts are the same on all
	}
	var err error
	for _, finding := range t.execution.Audit(t.verdicts, true) {
		err = errors.Join(err, errors.New(finding.String()))
	}
	return err
}

// audit checks that a shard holds all of the sender's events that have not expired.
func (s *sender) audit(m *shard.Machine) error {
	name := s.events[0].Process
	if s.forgotten {
		return s.auditTombstone(m)
	}
	pos, end := m.Extent(name)
	if end != uint64(len(s.events)) {
		return fmt.Errorf("P1: %d events of %s were acknowledged, and %d are saved", len(s.events), name, end)
	}
	return m.Events(name, pos, func(got *event.Event) error {
		want := &s.events[pos]
		if pos++; !bytes.Equal(encode(got), encode(want)) {
			return fmt.Errorf("P1: sent %+v, but read back %+v", want, got)
		}
		return nil
	})
}

func encode(ev *event.Event) []byte {
	var e event.Encoder
	e.Add(ev)
	return e.Cut(nil).Body
}
