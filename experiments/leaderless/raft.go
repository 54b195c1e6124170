//go:build experiment

package main

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// applier is a replica.Machine with no state.
type applier func(data []byte)

func (a applier) Apply(_ uint64, data []byte) error          { a(data); return nil }
func (applier) Open(replica.Store, replica.Checkpoint) error { return nil }
func (applier) Flush() error                                 { return nil }
func (applier) Close()                                       {}

func (applier) Checkpoint() (replica.Checkpoint, error) {
	return replica.Checkpoint{Oldest: math.MaxUint64}, nil
}

// startReplica starts a group that node 1 leads by the end of the warm-up.
func startReplica(t replica.Transport, apply applier) *replica.Replica {
	r, err := replica.Start(replica.Config{ID: *nodeID, Members: []uint64{1, 2, 3}, FS: vfs.OS{}, Dir: *dir + "/raft", Machine: apply, Transport: t})
	check(err)
	go func() {
		for time.Now().UnixNano() < *start-int64(warmUp/2) {
			r.TransferLeader(1)
			time.Sleep(50 * time.Millisecond)
		}
	}()
	return r
}

// raftEngine proposes each batch, and again after a change of term.
type raftEngine struct {
	*replica.Replica
	meter *meter

	pending []batch
	sent    int
	term    uint64
}

func newRaftEngine(peers *mesh, m *meter) *raftEngine {
	return &raftEngine{Replica: startReplica(peers, func(data []byte) { m.deliver(data) }), meter: m}
}

func (e *raftEngine) submit(b batch) {
	for saved := e.meter.own(); len(e.pending) > 0 && e.pending[0].number() <= saved; {
		e.pending, e.sent = e.pending[1:], max(e.sent-1, 0)
	}
	e.pending = append(e.pending, b)
	if leader, term := e.Leader(); leader != 0 && term != e.term {
		e.term, e.sent = term, 0
	}
	for e.sent < len(e.pending) && e.Propose(e.pending[e.sent]) == nil {
		e.sent++
	}
}

func (e *raftEngine) receive(from uint64, message []byte) { check(e.Receive(from, message)) }
func (e *raftEngine) peerDown(id uint64)                  { e.PeerDown(id) }
