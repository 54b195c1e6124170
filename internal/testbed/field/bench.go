package field

import (
	"context"
	"errors"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Judge is what is timed.
type Judge struct {
	Add  func([]event.Frame)
	Step func() (more bool, err error)
	Tick func(time.Duration)
}

// Starter makes a judge for GOMAXPROCS cores.
type Starter func(emit func(*verdict.Verdict)) Judge

// Bench times a judge on each load. It reports wall and CPU time for each event, and the heap that the judge holds at the end.
// prepare sees a load's frames in advance, so that keeping them as history need not count.
func Bench(b *testing.B, prepare func(set *rules.Set, batches [][]event.Frame) Starter) {
	// A node does this too, and the judge is bound by memory.
	hugepage.Prefer(8 << 30)
	// A limit that suits tests would keep the collector running.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	for _, m := range makers() {
		b.Run(m.name, func(b *testing.B) {
			l, err := m.make()
			if errors.Is(err, errNoFile) {
				b.Skip(err)
			} else if err != nil {
				b.Fatal(err)
			}
			l.bench(b, prepare(l.rules, l.batches))
		})
	}
}

func (l load) bench(b *testing.B, start Starter) {
	var events, violations, held int
	var cpu time.Duration
	for b.Loop() {
		b.StopTimer()
		before := heap()
		j := start(func(v *verdict.Verdict) { violations += int(v.Status & verdict.Violated) })
		counted := violations
		j.play(b, l.batches[:l.warmUp])
		runtime.GC()
		violations, cpu = counted, cpu-cpuTime(b)
		b.StartTimer()
		// A profile can then leave out the rest, with -tagfocus timed.
		pprof.Do(b.Context(), pprof.Labels("part", "timed"), func(context.Context) { events += j.play(b, l.batches[l.warmUp:]) })
		b.StopTimer()
		cpu += cpuTime(b)
		held = heap() - before
		runtime.KeepAlive(j)
		b.StartTimer()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.Elapsed())/float64(events), "ns/event")
	b.ReportMetric(float64(cpu)/float64(events), "cpu-ns/event")
	b.ReportMetric(float64(held>>20), "MiB")
	b.ReportMetric(float64(violations/b.N), "violations")
}

// play judges each millisecond's frames, and counts their events.
func (j Judge) play(b *testing.B, batches [][]event.Frame) (events int) {
	const tick = 50
	for i, batch := range batches {
		for k := range batch {
			events += batch[k].Count
		}
		j.Add(batch)
		for more := true; more; {
			var err error
			if more, err = j.Step(); err != nil {
				b.Fatal(err)
			}
		}
		if i%tick == tick-1 {
			j.Tick(tick * time.Millisecond)
		}
	}
	return events
}

func heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
