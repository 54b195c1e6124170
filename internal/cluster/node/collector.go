package node

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

const (
	// headroom is how far a middling heap may grow between collections.
	headroom = 192 << 20
	// A small heap may triple, and a large one may grow by a third.
	mostGrowth, leastGrowth = 200, 33
	paceEvery               = 250 * time.Millisecond
	// A node that is behind has a full cache, and that headroom would take it far past 512 MB. So the runtime is held
	// to modestMemory, which leaves room for the program itself, unless the heap could not then grow by one part in modestGrowth.
	modestMemory, modestGrowth = 440 << 20, 6
)

// PaceCollector sets the whole program's GOGC and memory limit from the size of its heap, until ctx
// ends. No fixed value suits both: a busy node wants few collections, since they
// delay verdicts, and one with a million predicates cannot afford to triple.
func PaceCollector(ctx context.Context) {
	current, limit := 0, debug.SetMemoryLimit(-1)
	// GOMEMLIMIT may have set one.
	setsLimit := limit == math.MaxInt64
	for alive := true; alive; alive = ctxtime.Sleep(ctx, paceEvery) {
		live, overhead := readMemory()
		// Setting it stops the world, so it moves only in steps.
		const step = 25
		if percent := int(min(max(100*headroom/(1+live)/step*step, leastGrowth), mostGrowth)); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
		if wanted := memoryLimit(live, overhead); setsLimit && wanted != limit {
			limit = wanted
			debug.SetMemoryLimit(limit)
		}
	}
}

// memoryLimit yields by steps to a heap that needs more, and gives up on one that is large for good reason.
func memoryLimit(live, overhead uint64) int64 {
	const step = 40 << 20
	needed := live + live/modestGrowth + overhead
	if needed > modestMemory+2*step {
		return math.MaxInt64
	}
	return int64(max(modestMemory, (needed+step-1)/step*step))
}

// readMemory returns the size of the live heap, and of what the runtime holds besides objects and free pages.
func readMemory() (live, overhead uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	overhead = samples[1].Value.Uint64()
	for _, part := range samples[2:] {
		overhead -= part.Value.Uint64()
	}
	return samples[0].Value.Uint64(), overhead
}
