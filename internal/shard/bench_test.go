package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/replica"
	"github.com/skewmon/skewmon/internal/topology"
	"github.com/skewmon/skewmon/internal/vfs"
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
