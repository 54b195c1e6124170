package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Ledger is a light workload that uses all that a replica offers. Its machine
// chains a checksum over the entries, keeps a page of records in each file, and
// reads old entries and records back as it goes.
type Ledger struct {
	world *World
	// chain is the checksum after each entry, as first seen anywhere.
	chain map[uint64]uint32
	rate  float64
	// keepsAll stops the log from expiring.
	keepsAll bool
	// padding makes each checkpoint larger.
	padding int
	// closing, once set, is an entry that every member must apply.
	closing []byte
	// onApply, if set, sees each entry before a node's machine does.
	onApply func(node uint64, data []byte)
}

// NewLedger returns a Ledger.
func NewLedger(w *World) Workload {
	return &Ledger{world: w, chain: map[uint64]uint32{}, rate: 0.05 + 0.45*w.Rand.Float64()}
}

// NewMachine implements Workload.
func (l *Ledger) NewMachine(n *Node) replica.Machine { return &ledgerMachine{ledger: l, node: n.ID} }

// Offer implements Workload.
func (l *Ledger) Offer(n *Node) {
	w := l.world
	if !w.chance(l.rate) {
		return
	}
	data := l.closing
	if data == nil {
		data = make([]byte, 8+w.Rand.IntN(1+w.Rand.IntN(2500)))
		for i := 0; i+8 <= len(data); i += 8 {
			binary.LittleEndian.PutUint64(data[i:], w.Rand.Uint64())
		}
	}
	_ = n.Propose(data) // a refusal is allowed, and counted
}

// Settled implements Workload.
func (l *Ledger) Settled() bool {
	l.closing = []byte("closing")
	return !slices.ContainsFunc(l.world.members, func(id uint64) bool {
		return !l.world.Node(id).Machine.(*ledgerMachine).closed
	})
}

// Audit implements Workload.
func (*Ledger) Audit(n *Node) error {
	m := n.Machine.(*ledgerMachine)
	for i := m.firstRecord; i < m.records; i++ {
		if _, m.readErr = m.check(i); m.readErr != nil {
			return m.readErr
		}
	}
	return nil
}

const (
	recordBytes = 20
	pageRecords = 16
	keptPages   = 5
)

type ledgerMachine struct {
	ledger *Ledger
	node   uint64
	store  replica.Store

	sum                  uint32
	firstRecord, records uint64
	closed               bool
	// pageSums has each file's checksum.
	pageSums map[string]uint32
	// replayed counts the bytes that it has applied since the node started.
	replayed int
	// readErr is what the last audit met.
	readErr error
}

func pageName(record uint64) string { return fmt.Sprint("page", record/pageRecords) }

func (m *ledgerMachine) Open(store replica.Store, from replica.Checkpoint) error {
	r := varint.NewReader(from.State)
	m.readErr, m.pageSums = nil, map[string]uint32{}
	for _, f := range from.Files {
		m.pageSums[f.Name] = f.Sum
	}
	m.store, m.sum, m.firstRecord, m.records, m.closed = store, uint32(r.Uint()), r.Uint(), r.Uint(), r.Byte() != 0
	if from.Index > 0 {
		return r.Err()
	}
	return nil
}

func (m *ledgerMachine) Apply(index uint64, data []byte) error {
	if m.ledger.onApply != nil {
		m.ledger.onApply(m.node, data)
	}
	w := m.ledger.world
	w.history.applied = max(w.history.applied, index)
	m.sum, m.replayed = varint.Sum(m.sum, data), m.replayed+len(data)
	m.closed = m.closed || slices.Equal(data, m.ledger.closing)
	if !agrees(m.ledger.chain, index, m.sum) && !w.history.forced {
		w.Failf("P1: node %d applied a different history up to entry %d", m.node, index)
	}
	// A record holds the checksum of the second half of its entry.
	record := binary.LittleEndian.AppendUint64(nil, index)
	record = binary.LittleEndian.AppendUint32(record, uint32(len(data)))
	record = vfs.Seal(binary.LittleEndian.AppendUint32(record, varint.Sum(0, data[len(data)/2:])))
	m.pageSums[pageName(m.records)] = varint.Sum(m.pageSums[pageName(m.records)], record)
	if err := m.withPage(m.records, m.records%pageRecords == 0, func(f vfs.File, off int64) error {
		_, err := f.WriteAt(record, off)
		return err
	}); err != nil {
		return err
	}
	m.records++
	_, err := m.check(m.firstRecord + uint64(m.sum)%(m.records-m.firstRecord))
	return err
}

func (m *ledgerMachine) withPage(record uint64, create bool, use func(f vfs.File, off int64) error) error {
	open := m.store.FS.Open
	if create {
		open = m.store.FS.Create
	}
	f, err := open(m.store.Dir + "/" + pageName(record))
	if err != nil {
		return err
	}
	return errors.Join(use(f, int64(record%pageRecords)*recordBytes), f.Close())
}

// check reads a record and its entry, and returns the entry's index.
func (m *ledgerMachine) check(record uint64) (index uint64, err error) {
	b := make([]byte, recordBytes)
	if err := m.withPage(record, false, func(f vfs.File, off int64) error { return vfs.ReadFull(f, b, off) }); err != nil {
		return 0, err
	}
	if _, ok := vfs.Unseal(b); !ok {
		return 0, vfs.ErrDamaged
	}
	index, size := binary.LittleEndian.Uint64(b), int(binary.LittleEndian.Uint32(b[8:]))
	half := make([]byte, size-size/2)
	if err := m.store.Log.ReadAt(half, index, size/2); err != nil {
		return 0, err
	}
	if varint.Sum(0, half) != binary.LittleEndian.Uint32(b[12:]) {
		m.ledger.world.Failf("node %d read other data back from entry %d", m.node, index)
	}
	return index, nil
}

func (m *ledgerMachine) Checkpoint() (cp replica.Checkpoint, err error) {
	if m.records > keptPages*pageRecords && !m.ledger.keepsAll {
		m.firstRecord = (m.records/pageRecords - keptPages) * pageRecords
		if cp.Oldest, err = m.check(m.firstRecord); err != nil {
			return cp, err
		}
	}
	for i := m.firstRecord; i < m.records; i += pageRecords {
		cp.Files = append(cp.Files, replica.File{Name: pageName(i), Size: int64(min(m.records-i, pageRecords)) * recordBytes, Sum: m.pageSums[pageName(i)]})
	}
	cp.State = append(varint.AppendUints(nil, uint64(m.sum), m.firstRecord, m.records), varint.Bit(m.closed, 1))
	cp.State = append(cp.State, make([]byte, m.ledger.padding)...)
	return cp, nil
}

func (m *ledgerMachine) Flush() error { return m.readErr }
func (*ledgerMachine) Close()         {}
