//go:build experiment

package main

import (
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// The first byte of a message.
const (
	tagBatch = iota
	tagSynced
	tagRaft
)

// positions holds a batch number for each origin.
type positions [nodes + 1]uint64

func (p positions) encode() []byte { return varint.AppendUints(nil, p[:]...) }

func decodePositions(b []byte) (p positions) {
	r := varint.NewReader(b)
	for i := range p {
		p[i] = r.Uint()
	}
	return p
}

// copier is the leaderless design. An origin sends each batch to both peers,
// and every node tells both how far it has synced. So any node sees a batch
// saved one hop after the second sync, the least that any design could take.
type copier struct {
	peers *mesh
	saved func(batch)
	queue chan batch

	mu     sync.Mutex
	synced [nodes + 1]positions
	held   [nodes + 1][]batch
}

func newCopier(peers *mesh, saved func(batch)) *copier {
	c := &copier{peers: peers, saved: saved, queue: make(chan batch, 1<<14)}
	go c.write()
	return c
}

func (c *copier) submit(b batch) {
	c.peers.broadcast([]byte{tagBatch}, b)
	c.take(b)
}

func (c *copier) take(b batch) {
	c.queue <- b
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held[b.origin()] = append(c.held[b.origin()], b)
	c.release()
}

func (c *copier) receive(from uint64, message []byte) {
	if message[0] == tagBatch {
		c.take(message[1:])
	} else {
		c.noteSynced(from, decodePositions(message[1:]))
	}
}

func (*copier) peerDown(uint64) {}

// write puts all origins' batches in one log, with one sync for all that are waiting.
func (c *copier) write() {
	log, err := wal.Open(vfs.OS{}, *dir+"/batches", wal.Options{SegmentBytes: 64 << 20, CacheBytes: 8 << 20})
	check(err)
	var synced positions
	var entries []wal.Entry
	var index uint64
	for b := range c.queue {
		index++
		entries, synced[b.origin()] = append(entries, wal.Entry{Index: index, Term: 1, Data: b}), b.number()
		if len(c.queue) > 0 {
			continue
		}
		check(log.Append(entries))
		c.peers.broadcast([]byte{tagSynced}, synced.encode())
		c.noteSynced(*nodeID, synced)
		if entries = entries[:0]; log.CanDrop(index) {
			trash, err := log.Drop(index)
			check(err)
			go func() {
				for ; len(trash) > 0; trash = trash.Shred() {
					time.Sleep(replica.TickEvery)
				}
			}()
		}
	}
}

func (c *copier) noteSynced(node uint64, p positions) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.synced[node] = p
	c.release()
}

func (c *copier) release() {
	for origin := 1; origin <= nodes; origin++ {
		reached := []uint64{c.synced[1][origin], c.synced[2][origin], c.synced[3][origin]}
		slices.Sort(reached)
		for held := &c.held[origin]; len(*held) > 0 && (*held)[0].number() <= reached[1]; *held = (*held)[1:] {
			c.saved((*held)[0])
		}
	}
}

// sequencer gives the copier's batches one order, which a cursor that works on
// any node needs. The leader of a Raft group commits how far each origin is saved.
type sequencer struct {
	*copier
	raft  *replica.Replica
	meter *meter
	moved chan struct{}

	mu               sync.Mutex
	reached, ordered positions
	waiting          [nodes + 1][]batch
}

func newSequencer(peers *mesh, m *meter) *sequencer {
	s := &sequencer{meter: m, moved: make(chan struct{}, 1)}
	s.copier, s.raft = newCopier(peers, s.noteSaved), startReplica(s, s.applyCut)
	go s.cut()
	return s
}

// Send implements replica.Transport.
func (s *sequencer) Send(to uint64, parts [][]byte) bool {
	return s.peers.Send(to, append([][]byte{{tagRaft}}, parts...))
}

func (s *sequencer) receive(from uint64, message []byte) {
	if message[0] == tagRaft {
		check(s.raft.Receive(from, message[1:]))
	} else {
		s.copier.receive(from, message)
	}
}

func (s *sequencer) peerDown(id uint64) { s.raft.PeerDown(id) }

func (s *sequencer) noteSaved(b batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reached[b.origin()], s.waiting[b.origin()] = b.number(), append(s.waiting[b.origin()], b)
	s.deliver()
	select {
	case s.moved <- struct{}{}:
	default:
	}
}

func (s *sequencer) cut() {
	for range s.moved {
		if leader, _ := s.raft.Leader(); leader == *nodeID {
			s.mu.Lock()
			reached := s.reached
			s.mu.Unlock()
			_ = s.raft.Propose(reached.encode()) // the next cut covers this one
		}
	}
}

func (s *sequencer) applyCut(data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for origin, number := range decodePositions(data) {
		s.ordered[origin] = max(s.ordered[origin], number)
	}
	s.deliver()
}

func (s *sequencer) deliver() {
	for origin := range s.waiting {
		for w := &s.waiting[origin]; len(*w) > 0 && (*w)[0].number() <= s.ordered[origin]; *w = (*w)[1:] {
			s.meter.deliver((*w)[0])
		}
	}
}
