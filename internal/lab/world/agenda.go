package world

import (
	"container/heap"
	"time"
)

// task is something to do later. If it is a tower's, it waits out that tower's
// pauses and dies with it. It is handed what it acts on, and holds nothing that changes, so a fork can run it too.
type task struct {
	at    time.Duration
	order uint64
	do    func(*World)
	// A tower's has these in place of do.
	tower *tower
	act   func(*tower)
}

// agenda is a heap of tasks. Those due together keep the order they were added in.
type agenda struct {
	tasks []*task
	added uint64
}

func (a *agenda) add(t task) {
	a.added++
	t.order = a.added
	heap.Push(a, &t)
}

func (w *World) at(at time.Duration, do func(*World)) { w.agenda.add(task{at: at, do: do}) }

func (t *tower) at(at time.Duration, act func(*tower)) {
	t.w.agenda.add(task{at: at, tower: t, act: act})
}

func (a *agenda) Len() int      { return len(a.tasks) }
func (a *agenda) Swap(i, j int) { a.tasks[i], a.tasks[j] = a.tasks[j], a.tasks[i] }
func (a *agenda) Push(x any)    { a.tasks = append(a.tasks, x.(*task)) }

func (a *agenda) Less(i, j int) bool {
	x, y := a.tasks[i], a.tasks[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) Pop() any {
	last := a.tasks[len(a.tasks)-1]
	a.tasks = a.tasks[:len(a.tasks)-1]
	return last
}
