package detect_test

import (
	"bytes"
	"fmt"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// rulesWithSeparations gives the field's edges separations from 1 to 3, and its rule another condition.
func (f field) rulesWithSeparations(when string) string {
	edges := 0
	source := regexp.MustCompile(`\[tower-\d+, tower-\d+`).ReplaceAllStringFunc(f.rules(), func(edge string) string {
		edges++
		return fmt.Sprintf("%s, {separation: %d}", edge, 1+edges%3)
	})
	return strings.Replace(source, "a.ch == b.ch", "'"+when+"'", 1)
}

func TestSiftingByDistanceChangesNoVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		when  string
		flush int64
	}{
		"screen":   {"math.abs(a.ch - b.ch) < edge.separation", 5 * ms},
		"slabs":    {"math.abs(a.ch - b.ch) <= edge.separation", 150 * ms},
		"lopsided": {"a.ch - b.ch < edge.separation && b.ch - a.ch < 1", 5 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := field{graph: topology.Ring(4), channels: 64, talk: 0.5, flush: c.flush, rough: true, estimated: true}
			batches, _ := f.frames(300 * ms)
			source := f.rulesWithSeparations(c.when)
			plain, sifted, restless := newRig(t, f.rulesWithSeparations(c.when+" || false")), newRig(t, source), newRig(t, source)
			restless.config.Cores = 3
			for some := range slices.Chunk(batches, 50) {
				plain.play(some)
				sifted.play(some)
				restless.restore()
				restless.play(some)
			}
			if !reflect.DeepEqual(sifted.verdicts, restless.verdicts) || !bytes.Equal(sifted.Checkpoint(nil), restless.Checkpoint(nil)) {
				t.Error("the replicas differ")
			}
			if name != "slabs" && sifted.Tied() == 0 {
				t.Error("the screen has no pair")
			}
			for _, r := range []*rig{plain, sifted} {
				r.finish()
				r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear })
			}
			if expectSame(t, sifted.transcripts(), plain.transcripts()); len(plain.verdicts) < 100 {
				t.Errorf("there are only %d violations", len(plain.verdicts))
			}
		})
	}
}

func BenchmarkDistances(b *testing.B) {
	hugepage.Prefer(8 << 30)
	for _, c := range []struct {
		name, when string
		channels   int
	}{
		{"channel", "a.ch == b.ch", 64},
		{"distance", "a.ch - b.ch < 2 && b.ch - a.ch < 2", 512},
		{"edges", "math.abs(a.ch - b.ch) < edge.separation", 512},
	} {
		b.Run(c.name, func(b *testing.B) {
			f := field{graph: topology.Hexagonal(600), channels: c.channels, talk: 1, flush: 10 * ms, rough: true, estimated: true}
			batches, intervals := f.frames(1000 * ms)
			violations := 0
			for b.Loop() {
				b.StopTimer()
				r := newRig(b, f.rulesWithSeparations(c.when))
				r.config.Emit = func(v *verdict.Verdict) { violations += int(v.Status & verdict.Violated) }
				r.config.Cores = runtime.GOMAXPROCS(0)
				r.restore()
				r.play(batches[:500])
				b.StartTimer()
				r.play(batches[500:])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*intervals/2), "ns/interval")
			b.ReportMetric(float64(violations)/float64(b.N), "violations/s")
		})
	}
}
