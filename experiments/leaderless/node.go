//go:build experiment

package main

import (
	"encoding/binary"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const batchEvery = 2 * time.Millisecond

// batch starts with its origin, its number from 1, and when it was due.
type batch []byte

func (b batch) origin() uint64 { return binary.LittleEndian.Uint64(b) }
func (b batch) number() uint64 { return binary.LittleEndian.Uint64(b[8:]) }
func (b batch) due() int64     { return int64(binary.LittleEndian.Uint64(b[16:])) }

// engine saves batches, and passes each to the meter at every node.
type engine interface {
	submit(batch)
	receive(from uint64, message []byte)
	peerDown(id uint64)
}

// meter times the first arrival of each batch, in its origin's order.
type meter struct {
	mu      sync.Mutex
	arrived [nodes + 1]uint64
	delays  *hdrhistogram.Histogram
}

func (m *meter) deliver(b batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b.number() != m.arrived[b.origin()]+1 {
		return
	}
	m.arrived[b.origin()]++
	if b.due() >= *start {
		check(m.delays.RecordValue((time.Now().UnixNano() - b.due()) / 1e3))
	}
}

func (m *meter) own() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.arrived[*nodeID]
}

// batchBytes is this node's share of the load. When it is uneven, a follower
// takes 80%, and four times as much for a tenth of each second as otherwise.
func batchBytes(due time.Time) int {
	share := 1.0 / nodes
	if *profile == "uneven" {
		share = []float64{0.1, 0.8, 0.1}[*nodeID-1] / 1.3
		if due.Nanosecond() < 1e8 {
			share *= 4
		}
	}
	return int(*megabytes * 1e6 * batchEvery.Seconds() * share)
}

func runNode() result {
	m, peers := &meter{delays: newHistogram()}, newMesh()
	var e engine
	switch *design {
	case "raft":
		e = newRaftEngine(peers, m)
	case "sequenced":
		e = newSequencer(peers, m)
	default:
		e = newCopier(peers, m.deliver)
	}
	peers.serve(e)
	var made uint64
	begin := time.Unix(0, *start)
	for due := begin.Add(-warmUp + batchEvery*time.Duration(*nodeID)/nodes); due.Before(begin.Add(*duration)); due = due.Add(batchEvery) {
		time.Sleep(time.Until(due))
		made++
		b := make(batch, batchBytes(due))
		for i, x := range []uint64{*nodeID, made, uint64(due.UnixNano())} {
			binary.LittleEndian.PutUint64(b[8*i:], x)
		}
		e.submit(b)
	}
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	time.Sleep(time.Second)
	missing := int(made - m.own())
	m.mu.Lock()
	defer m.mu.Unlock()
	return result{m.delays.Export(), missing, time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
}
