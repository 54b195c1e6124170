package node

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/workerpool"
)

const (
	// headroom is how far a middling heap may grow between collections.
	headroom = 192 << 20
	// A small heap may triple, and a large one may grow by a third.
	mostGrowth, leastGrowth = 200, 33
	paceEvery               = 250 * time.Millisecond
	// Under a heavy load, that would leave less and less time between collections that take longer and longer. So
	// the heap may also grow by the garbage of restFor, and by that of leastRest even if it then passes modestMemory.
	restFor, leastRest = 2 * time.Second, time.Second
	// The pace of garbage that counts follows a change within about smoothing looks.
	smoothing = 4
	// A node that is behind has a full cache, and that headroom would take it far past 512 MB. So the runtime is held
	// to modestMemory, which leaves room for the program itself, unless the heap could not then grow by one part in modestGrowth.
	modestMemory, modestGrowth = 440 << 20, 6
)

// PaceCollector sets the whole program's GOGC and memory limit from the size of its heap and its garbage,
// until ctx ends. No fixed value suits both: a busy node wants few collections, since they
// delay verdicts, and one with a million predicates cannot afford to triple.
// A busy node also begins each collection itself, in a way that delays them less. See journal/decisions/gentle-collections.md.
func PaceCollector(ctx context.Context) {
	current, limit := 0, debug.SetMemoryLimit(-1)
	// GOMEMLIMIT may have set one.
	setsLimit := limit == math.MaxInt64
	var h heap
	for alive := true; alive; alive = ctxtime.Sleep(ctx, paceEvery) {
		if h.read(); h.due() && workerpool.HasRoom() {
			workerpool.Collect()
		}
		if percent := h.growth(); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
		if wanted := h.memoryLimit(); setsLimit && wanted != limit {
			limit = wanted
			debug.SetMemoryLimit(limit)
		}
	}
}

// heap is what is known of the program's memory.
type heap struct {
	// overhead is what the runtime holds besides objects and free pages, and garbage the bytes that are allocated in a second.
	live, overhead, garbage uint64
	// The runtime begins a collection shortly before the objects reach goal.
	objects, goal uint64
	// allocated counts all bytes until readAt.
	allocated uint64
	readAt    time.Time
}

func (h *heap) garbageIn(d time.Duration) uint64 { return uint64(float64(h.garbage) * d.Seconds()) }

// due reports whether the runtime may begin a collection before the next look, and is unlikely to have begun it.
// Where collections are frequent, to be so early would add too many.
func (h *heap) due() bool {
	room, left := h.goal-min(h.live, h.goal), h.goal-min(h.objects, h.goal)
	return h.garbageIn(leastRest) < room && room/14 < left && left < room/8+h.garbageIn(paceEvery*3/2)
}

// growth is the GOGC. Setting that stops the world, so it moves only in steps.
func (h *heap) growth() int {
	const step = 25
	room := max(headroom, h.garbageIn(restFor))
	return int(min(max(100*room/(1+h.live)/step*step, leastGrowth), mostGrowth))
}

// memoryLimit yields by steps to a heap that needs more, and gives up on one that is large for good reason.
func (h *heap) memoryLimit() int64 {
	const step = 40 << 20
	needed := h.live + max(h.live/modestGrowth, h.garbageIn(leastRest)) + h.overhead
	if needed > modestMemory+2*step {
		return math.MaxInt64
	}
	return int64(max(modestMemory, (needed+step-1)/step*step))
}

func (h *heap) read() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	h.live, h.goal = samples[0].Value.Uint64(), samples[2].Value.Uint64()
	h.overhead, h.objects = samples[3].Value.Uint64(), samples[4].Value.Uint64()
	for _, part := range samples[4:] {
		h.overhead -= part.Value.Uint64()
	}
	allocated, now := samples[1].Value.Uint64(), time.Now()
	if h.allocated > 0 {
		lately := uint64(float64(allocated-h.allocated) / now.Sub(h.readAt).Seconds())
		h.garbage = (h.garbage*(smoothing-1) + lately) / smoothing
	}
	h.allocated, h.readAt = allocated, now
}
