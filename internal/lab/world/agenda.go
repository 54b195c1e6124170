package world

import (
	"container/heap"
	"time"
)

// task is something to do later. If it is a tower's, it waits out that tower's
// pauses and dies with it.
type task struct {
	at    time.Duration
	order uint64
	tower *tower
	do    func()
}

// agenda is a heap of tasks. Those due together keep the order they were added in.
type agenda struct {
	tasks []*task
	added uint64
}

func (a *agenda) add(at time.Duration, t *tower, do func()) {
	a.added++
	heap.Push(a, &task{at, a.added, t, do})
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
