package world

import "time"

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

func (t *task) before(o *task) bool { return t.at < o.at || t.at == o.at && t.order < o.order }

// agenda is a binary heap of tasks. Those due together keep the order they were added in.
// It holds them by value, which container/heap cannot do without an allocation for each.
type agenda struct {
	tasks []task
	added uint64
}

func (a *agenda) add(t task) {
	a.added++
	t.order = a.added
	a.push(t)
}

func (a *agenda) push(t task) {
	a.tasks = append(a.tasks, t)
	a.rise(len(a.tasks)-1, t)
}

// rise puts a task in the free place i, or above it.
func (a *agenda) rise(i int, t task) {
	for ; i > 0 && t.before(&a.tasks[(i-1)/2]); i = (i - 1) / 2 {
		a.tasks[i] = a.tasks[(i-1)/2]
	}
	a.tasks[i] = t
}

// pop takes the first task. Its place sinks to the bottom, where the last task most likely belongs.
func (a *agenda) pop() task {
	first, last, free := a.tasks[0], len(a.tasks)-1, 0
	for child := 1; child < last; free, child = child, 2*child+1 {
		if child+1 < last && a.tasks[child+1].before(&a.tasks[child]) {
			child++
		}
		a.tasks[free] = a.tasks[child]
	}
	a.rise(free, a.tasks[last])
	a.tasks[last], a.tasks = task{}, a.tasks[:last]
	return first
}

func (w *World) at(at time.Duration, do func(*World)) { w.agenda.add(task{at: at, do: do}) }

func (t *tower) at(at time.Duration, act func(*tower)) {
	t.w.agenda.add(task{at: at, tower: t, act: act})
}
