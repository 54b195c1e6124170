package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// BenchmarkAddAMillionEdges reports the longest step of a change, since other rules wait for each.
func BenchmarkAddAMillionEdges(b *testing.B) {
	var longest, total time.Duration
	steps := 0
	for b.Loop() {
		source := ruleOf("topology: [[a, b]]", sameChannel)
		s := coretest.NewRig(b, source, core.Config{})
		wide := coretest.Parse(b, source)
		for i := range 1_000_000 {
			wide.Edges = append(wide.Edges, [2]string{fmt.Sprint("n", i%50_000), fmt.Sprint("n", 50_000+i/20)})
		}
		var seq uint64
		s.Judge.SetRules(1, wide, label(1))
		s.Put(burst("a", &seq, 0, 1000, 5, func(int64) int64 { return 1 }))
		for more := true; more; steps++ {
			began := time.Now()
			more = s.Steps(1)
			longest, total = max(longest, time.Since(began)), total+time.Since(began)
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-step-ms")
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "steps-ms")
	b.ReportMetric(float64(steps)/float64(b.N), "steps")
}
