package replica_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// highest is a Machine that remembers the highest number in any entry.
type highest struct{ atomic.Uint64 }

func (h *highest) Open(_ replica.Store, from replica.Checkpoint) error {
	n, _ := binary.Uvarint(from.State)
	h.Store(n)
	return nil
}

func (h *highest) Apply(_ uint64, data []byte) error {
	n, _ := binary.Uvarint(data)
	h.Store(max(n, h.Load()))
	return nil
}

func (h *highest) Checkpoint() (replica.Checkpoint, error) {
	return replica.Checkpoint{Oldest: 1 << 60, State: binary.AppendUvarint(nil, h.Load())}, nil
}
func (*highest) Flush() error { return nil }
func (*highest) Close()       {}

// group is three Replicas on real disks, joined by channels.
type group struct {
	t        *testing.T
	dir      string
	inbox    [4]chan envelope
	replicas [4]atomic.Pointer[replica.Replica]
	machines [4]highest
}

type envelope struct {
	from uint64
	data []byte
}

type outbox struct {
	*group
	from uint64
}

func (o outbox) Send(to uint64, parts [][]byte) bool {
	select {
	case o.inbox[to] <- envelope{o.from, bytes.Join(parts, nil)}:
		return true
	default:
		return false
	}
}

func newGroup(t *testing.T) *group {
	t.Helper()
	g := &group{t: t, dir: t.TempDir()}
	var carriers sync.WaitGroup
	for id := uint64(1); id <= 3; id++ {
		g.inbox[id] = make(chan envelope, 1024)
		carriers.Go(func() { g.carry(id) })
	}
	for id := uint64(1); id <= 3; id++ {
		g.start(id)
	}
	t.Cleanup(func() {
		for id := uint64(1); id <= 3; id++ {
			g.stop(id)
		}
		carriers.Wait()
	})
	return g
}

func (g *group) carry(id uint64) {
	for {
		select {
		case e := <-g.inbox[id]:
			if r := g.replicas[id].Load(); r != nil {
				if err := r.Receive(e.from, e.data); err != nil {
					g.t.Error(err)
				}
			}
		case <-g.t.Context().Done():
			return
		}
	}
}

func (g *group) folder(id uint64) string { return filepath.Join(g.dir, fmt.Sprint(id)) }

func (g *group) start(id uint64) {
	r, err := replica.Start(replica.Config{
		ID: id, Members: []uint64{1, 2, 3}, FS: vfs.OS{}, Dir: g.folder(id),
		Machine: &g.machines[id], Transport: outbox{g, id}, SegmentBytes: 16 << 10, CheckpointBytes: 16 << 10,
	})
	if err != nil {
		g.t.Fatal(err)
	}
	g.replicas[id].Store(r)
}

func (g *group) stop(id uint64) {
	if err := g.replicas[id].Load().Close(); err != nil {
		g.t.Error(err)
	}
}

func (g *group) await(what string, done func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatalf("gave up waiting for %s: %+v", what, g.replicas[1].Load().Status())
		}
	}
}

// save proposes n through a member until that member has applied it.
func (g *group) save(id, n uint64) {
	g.t.Helper()
	g.await("a save", func() bool {
		_ = g.replicas[id].Load().Propose(append(binary.AppendUvarint(nil, n), make([]byte, 2000)...))
		return g.machines[id].Load() >= n
	})
}

func (g *group) expect(id, n uint64) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), time.Minute)
	defer cancel()
	if err := g.replicas[id].Load().Barrier(ctx); err != nil {
		g.t.Fatal(err)
	}
	if got := g.machines[id].Load(); got != n {
		g.t.Fatalf("after a barrier, member %d has %d, want %d", id, got, n)
	}
}

func TestEachMemberCanBeWipedInTurn(t *testing.T) {
	g := newGroup(t)
	var n uint64
	for victim := uint64(1); victim <= 3; victim++ {
		for id := uint64(1); id <= 3; id++ {
			g.await("readiness", func() bool { return g.replicas[id].Load().Status().Ready })
		}
		g.stop(victim)
		other := victim%3 + 1
		for range 40 {
			n++
			g.save(other, n)
		}
		g.await("old segments to go", func() bool { return g.replicas[other].Load().Status().First > 1 })
		if err := os.RemoveAll(g.folder(victim)); err != nil {
			t.Fatal(err)
		}
		g.start(victim)
		g.expect(victim, n)
	}
}

func TestClosedReplicaRefuses(t *testing.T) {
	g := newGroup(t)
	g.stop(1)
	r := g.replicas[1].Load()
	if err := r.Propose([]byte{1}); !errors.Is(err, replica.ErrClosed) {
		t.Errorf("Propose: %v", err)
	}
	if err := r.Barrier(t.Context()); !errors.Is(err, replica.ErrClosed) {
		t.Errorf("Barrier: %v", err)
	}
}
