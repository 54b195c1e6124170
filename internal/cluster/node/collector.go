package node

import (
	"context"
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
)

// PaceCollector sets the whole program's GOGC from the size of its heap, until ctx
// ends. No fixed value suits both: a busy node wants few collections, since they
// delay verdicts, and one with a million predicates cannot afford to triple.
func PaceCollector(ctx context.Context) {
	live, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	for alive := true; alive; alive = ctxtime.Sleep(ctx, paceEvery) {
		metrics.Read(live)
		// Setting it stops the world, so it moves only in steps.
		const step = 25
		if percent := int(min(max(100*headroom/(1+live[0].Value.Uint64())/step*step, leastGrowth), mostGrowth)); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}
