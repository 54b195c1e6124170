package kernel

import (
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// Worker is one core's scratch memory. Nothing in it outlasts a task, but for counts and caches.
type Worker struct {
	Reader *column.Reader
	Trial  trial.Judge
	Turn   timeline.Turn
	Work   Work

	covers  [2][]column.Cover
	scratch []any
}

// Work counts what the judge has done, and Evaluating estimates the nanoseconds of its conditions.
// Loads depends on memory, and so may differ between replicas.
type Work struct{ Hits, Trials, Walks, Stamps, Loads, Evaluating int }

// Charge counts some hits.
func (w *Worker) Charge(hits int) { w.Work.Hits += hits }

// Spent estimates the nanoseconds of all its work.
func (w *Worker) Spent() int64 {
	const hit, trial, stamp = 20, 300, 5
	return int64(w.Work.Hits*hit + w.Work.Trials*trial + w.Trial.Walker.Stamps*stamp + w.Work.Evaluating)
}

// NewWorker returns one that reads a store.
func NewWorker(store *column.Store) *Worker {
	w := &Worker{Reader: store.NewReader()}
	w.Trial = trial.Judge{Reader: w.Reader, Walker: cause.NewWalker(w.Reader)}
	w.Turn.Judge = &w.Trial
	return w
}

// Scratch returns the memory that one kind of rule keeps in a worker, which it creates on first use.
func Scratch[T any](w *Worker, create func(*Worker) *T) *T {
	for _, s := range w.scratch {
		if found, ok := s.(*T); ok {
			return found
		}
	}
	s := create(w)
	w.scratch = append(w.scratch, s)
	return s
}
