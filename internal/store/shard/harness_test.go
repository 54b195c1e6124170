package shard

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// round is the time that one frame covers.
const round = 5 * time.Millisecond

// memoryLog drops what a checkpoint says is not needed, as the real log does.
type memoryLog struct {
	mu      sync.Mutex
	entries map[uint64][]byte
}

func (l *memoryLog) ReadAt(p []byte, index uint64, off int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if off+len(p) > len(l.entries[index]) {
		return fmt.Errorf("entry %d has no bytes %d to %d", index, off, off+len(p))
	}
	copy(p, l.entries[index][off:])
	return nil
}

// member plays the replica's part for one machine.
type member struct {
	testing.TB
	*Machine
	disk    *vfs.Mem
	log     *memoryLog
	index   uint64
	saved   replica.Checkpoint
	outcome Outcome
	// batched says that only batches save its verdicts.
	batched bool
	// unbridged says that its log has entries for the bridge. See bridge_test.go.
	unbridged bool
	// forBridge says that the entries to come are for it too, though this release can apply their format.
	forBridge bool
}

// newMember has this build's judge.
func newMember(tb testing.TB) *member {
	tb.Helper()
	return newMemberOn(tb, Judge{})
}

func newMemberOn(tb testing.TB, judge Judge) *member {
	tb.Helper()
	m := &member{TB: tb, disk: vfs.NewMem(1), log: &memoryLog{entries: map[uint64][]byte{}}}
	m.Machine = New(Config{Judge: judge, Applied: func(o *Outcome) { m.outcome = *o }})
	m.restart()
	return m
}

func (m *member) must(err error) {
	if err != nil {
		m.Helper()
		m.Fatal(err)
	}
}

// Apply counts every verdict as saved at once, as if its batch had followed.
func (m *member) Apply(index uint64, data []byte) error {
	err := m.Machine.Apply(index, data)
	if !m.batched {
		m.batches.saved, m.batches.outputs = m.batches.lastBy(index), nil
	}
	return err
}

func (m *member) record(data []byte) {
	m.index++
	m.log.mu.Lock()
	m.log.entries[m.index] = data
	m.log.mu.Unlock()
}

func (m *member) take(data []byte) {
	if m.forBridge || len(data) > 0 && data[0] < bridgeEntries {
		m.record(data)
		m.unbridged = true
		return
	}
	if m.unbridged {
		m.crossBridge(replay{})
	}
	m.record(data)
	if err := m.Apply(m.index, data); errors.Is(err, errOverrun) {
		m.restart()
	} else {
		m.must(errors.Join(err, m.Flush()))
	}
	if m.CheckpointDue() {
		m.checkpoint()
	}
}

func (m *member) propose(fill func(*entry.Builder)) Outcome {
	var b entry.Builder
	b.Start(entry.ID{})
	fill(&b)
	m.take(b.Bytes())
	return m.outcome
}

func (m *member) checkpoint() {
	var err error
	m.saved, err = m.Checkpoint()
	m.saved.Index = m.index
	m.must(err)
	m.log.mu.Lock()
	maps.DeleteFunc(m.log.entries, func(index uint64, _ []byte) bool { return index < m.saved.Oldest })
	m.log.mu.Unlock()
	for _, name := range m.disk.Names() {
		if !slices.ContainsFunc(m.saved.Files, func(f replica.File) bool { return f.Name == path.Base(name) }) {
			m.must(m.disk.Remove(name))
		}
	}
}

// restart goes back to the checkpoint, and applies the later entries again.
func (m *member) restart() {
	m.Close()
	for _, saved := range m.saved.Files {
		f, err := m.disk.Open(path.Join("d", saved.Name))
		m.must(err)
		m.must(errors.Join(f.Truncate(saved.Size), f.Close()))
	}
	m.must(m.Open(replica.Store{FS: m.disk, Dir: "d", Log: m.log}, m.saved))
	for index := m.saved.Index + 1; index <= m.index; index++ {
		err := m.Apply(index, m.log.entries[index])
		if errors.Is(err, errOverrun) {
			m.restart()
			return
		}
		m.must(err)
	}
}

// stored is the size of the kept entries and files.
func (m *member) stored() (n uint64) {
	for _, data := range m.log.entries {
		n += uint64(len(data))
	}
	return n + uint64(m.disk.Used())
}

// read passes on the verdicts that are kept.
func (m *member) read(emit func(*verdict.Verdict)) {
	expired, _ := m.Verdicts().Bounds()
	r := m.Verdicts().NewReader(expired, nil, nil)
	for more := true; more; {
		var err error
		more, err = r.Read(emit)
		m.must(err)
	}
}

// tower changes its channel ten times a round.
type tower struct {
	last    event.Event
	encoder event.Encoder
	// unsent holds its frames while it is paused.
	unsent []event.Frame
	paused bool
}

// network makes the entries of some towers.
type network struct {
	// leastBound is how many grains a measurement leaves open either way, if not more.
	leastBound int64
	rng        *rand.Rand
	graph      topology.Graph
	towers     []tower
	states     []event.State
	now        int64
	limits     entry.Tick
	// perEntry is the most towers in one entry.
	perEntry int
	builder  entry.Builder
}

func newNetwork(graph topology.Graph, channels uint64, members ...*member) *network {
	n := &network{rng: rand.New(rand.NewPCG(1, 1)), graph: graph, towers: make([]tower, len(graph.Names)), now: 1_790_000_000e9, perEntry: 80}
	for i, name := range graph.Names {
		n.towers[i].last.Stream = event.Stream{Process: name, Incarnation: 1_789_000_000e9}
	}
	for channel := range channels {
		state, _ := event.NewState(event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: channel}})
		n.states = append(n.states, state)
	}
	for _, m := range members {
		m.must(m.propose(func(b *entry.Builder) { b.Rules(n.rules(1)) }).Err)
	}
	return n
}

func (n *network) rules(version uint64) entry.Rules {
	set := rules.Set{
		Epsilon: 5 * time.Millisecond, MaxDrift: 0.001, MaxSilence: time.Hour, Refute: true, Edges: n.graph.Edges(),
		Rules: []rules.Rule{{Name: fmt.Sprint("shared-", version), When: "a.channel == b.channel"}},
	}
	return entry.Rules{Version: version, Source: set.Marshal()}
}

func (n *network) frame(t *tower) event.Frame {
	const events = 10
	for i := range int64(events) {
		t.last.Seq++
		t.last.Time = n.now + i*int64(round)/events + n.rng.Int64N(int64(round)/events)
		t.last.HasState, t.last.State = true, n.states[n.rng.IntN(len(n.states))]
		t.encoder.Add(&t.last)
	}
	f := t.encoder.Cut(nil)
	f.Measured = event.Measurement{N: 1, Acked: f.Seq - 1}
	bound := func() int64 { return max(n.rng.Int64N(60), n.leastBound) * entry.Grain }
	f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -bound(), Hi: bound()}}
	return f
}

// entries plays a round. A tower that was paused sends its backlog bit by bit.
func (n *network) entries(handle func(event.Stream) entry.Handle) (entries [][]byte) {
	for towers := range slices.Chunk(n.towers, n.perEntry) {
		n.builder.Start(entry.ID{})
		for i := range towers {
			t := &towers[i]
			for t.unsent = append(t.unsent, n.frame(t)); !t.paused && len(t.unsent) > 0 && n.builder.Len() < 32<<10; t.unsent = t.unsent[1:] {
				n.builder.Frame(&t.unsent[0], handle(t.last.Stream), nil)
			}
		}
		if len(entries) == 0 {
			n.limits.Elapsed = round
			n.builder.Tick(n.limits)
		}
		entries = append(entries, n.builder.Bytes())
	}
	n.now += int64(round)
	return entries
}

func (n *network) run(d time.Duration, members ...*member) {
	for range d / round {
		for _, data := range n.entries(members[0].Handle) {
			for _, m := range members {
				m.take(data)
			}
		}
	}
}
