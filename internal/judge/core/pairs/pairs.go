// Package pairs is the kernel of rules whose predicates have two processes: neighbours, and the pairs of a group.
package pairs

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// New returns the kernel of a rule over neighbours or pairs.
func New(base kernel.Roster) kernel.Kernel {
	r := newPairRule(base)
	if r.Over == rules.Pairs && r.classReach == 0 && (len(r.Patterns) > 0 || len(r.Processes) > r.Env.LargeGroup) {
		return newGroupRule(r)
	}
	return r
}

// worker is one core's scratch memory for pairs.
type worker struct {
	*kernel.Worker
	court pairCourt

	a, b column.View
	// viewed is the time for which a serves the current owner.
	viewed   event.Range
	index    join.Index
	hits     []join.Hit
	findings []timeline.Finding[pair]
	skews    kernel.Skews
	lines    []*timeline.Line[pair]
	ids      []int32
	fetched  kernel.Set
}

func newWorker(shared *kernel.Worker) *worker {
	w := &worker{Worker: shared}
	w.court.worker = w
	return w
}
