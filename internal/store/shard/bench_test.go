package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// BenchmarkApply applies a round of 600 towers: 600 frames of ten events.
func BenchmarkApply(b *testing.B) {
	m := newMember(b)
	m.Close()
	m.must(m.Open(replica.Store{FS: vfs.OS{}, Dir: b.TempDir(), Log: m.log}, replica.Checkpoint{}))
	n := newNetwork(topology.Hexagonal(600), 256, m)
	n.run(time.Second, m)
	var entries [][]byte
	for range b.N {
		entries = append(entries, n.entries(m.Handle)...)
	}
	before, files := m.Usage(), m.spools[historySpool].End()
	_, verdicts := m.Verdicts().Bounds()
	b.ReportAllocs()
	b.ResetTimer()
	for _, data := range entries {
		m.take(data)
	}
	b.StopTimer()
	events := float64(m.Usage().Events - before.Events)
	_, last := m.Verdicts().Bounds()
	b.ReportMetric(float64(b.Elapsed())/events, "ns/event")
	b.ReportMetric(float64(m.Usage().Bytes-before.Bytes)/events, "B/event")
	b.ReportMetric(float64(m.spools[historySpool].End()-files)/events, "index-B/event")
	b.ReportMetric(float64(last-verdicts)/events, "verdicts/event")
}

func BenchmarkCheckpoint(b *testing.B) {
	m := newMember(b)
	newNetwork(topology.Hexagonal(600), 256, m).run(3*time.Second, m)
	var c replica.Checkpoint
	for b.Loop() {
		c, _ = m.Checkpoint()
	}
	b.ReportMetric(float64(len(c.State)), "state-B")
}

// BenchmarkChunk reads history from a real log, as after a stall of everyone
// (600) or the pause of one tower (6).
func BenchmarkChunk(b *testing.B) {
	m := newMember(b)
	n := newNetwork(topology.Hexagonal(600), 256, m)
	n.run(5*time.Second, m)
	log, err := wal.Open(vfs.OS{}, b.TempDir(), wal.Options{SegmentBytes: 64 << 20, CacheBytes: 1})
	m.must(err)
	defer log.Close()
	var entries []wal.Entry
	for index := range m.index {
		entries = append(entries, wal.Entry{Index: index + 1, Term: 1, Data: m.log.entries[index+1]})
	}
	m.must(log.Append(entries))
	m.checkpoint()
	for _, towers := range []int{600, 6} {
		b.Run(fmt.Sprint(towers), func(b *testing.B) {
			const chunks, events = 30, 10 * event.KeyFrames
			for i := 0; b.Loop(); i++ {
				if i%(towers*chunks) == 0 {
					b.StopTimer()
					m.Close()
					m.must(m.Open(replica.Store{FS: m.disk, Dir: "d", Log: log}, m.saved))
					b.StartTimer()
				}
				_, err := m.Chunk(n.graph.Names[i%towers*(600/towers)], uint64(i/towers%chunks*events))
				m.must(err)
			}
		})
	}
}
