package detect_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func countOver(grid topology.Graph, form string) string {
	return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: many, over: all, processes: [%s], %s}\n", strings.Join(grid.Names, ", "), form)
}

func BenchmarkCounts(b *testing.B) {
	grid := topology.Hexagonal(600)
	near := field{graph: grid, channels: 64, talk: 1, flush: 10 * ms}
	far := field{graph: grid, channels: 64, talk: 1, flush: 10 * ms, rough: true, estimated: true}
	sparse := far
	sparse.channels, sparse.slack = 512, ms/2
	slow := field{graph: grid, channels: 64, flush: 100 * ms, unbounded: true, rate: func(int) float64 { return 10 }}
	for _, c := range []struct {
		name, form string
		length     int64
		field
	}{
		{"near", "at_least: 19, when: p.ch == 0", 300 * ms, near},
		{"far", "at_least: 19, when: p.ch == 0", 300 * ms, far},
		{"farsum", "sum: 2 - p.ch, above: 49, when: p.ch < 2", 300 * ms, far},
		{"sparse", "at_least: 5, when: p.ch == 0", 1000 * ms, sparse},
		{"sparsesum", "sum: 2 - p.ch, above: 10, when: p.ch < 2", 1000 * ms, sparse},
		{"majority", "at_least: 320, when: p.ch < 32", 4000 * ms, slow},
		{"total", "sum: p.ch, above: 19600", 4000 * ms, slow},
	} {
		b.Run(c.name, func(b *testing.B) {
			batches, intervals := c.frames(c.length)
			source := countOver(grid, c.form)
			witnesses := 0
			for b.Loop() {
				r := newRig(b, source)
				r.config.Emit = func(v *verdict.Verdict) { witnesses += int(v.Status & verdict.Violated) }
				r.config.Cores = runtime.GOMAXPROCS(0)
				r.restore()
				r.play(batches)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*intervals), "ns/interval")
			b.ReportMetric(float64(witnesses)/float64(b.N), "witnesses")
		})
	}
}
