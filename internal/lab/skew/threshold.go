// Package skew studies what clock skew does to monitors. The monitors that it
// compares with skewmon's own live only here.
package skew

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/skewmon/skewmon/internal/lab/scenario"
)

// Formula is the share of an asynchronous monitor's alarms that are false, for an
// epsilon in ticks. An alarm is real if every other process turns true within
// epsilon of the first.
func Formula(study *scenario.SkewStudy, epsilon int) float64 {
	return 1 - math.Pow(1-math.Pow(1-study.Truth, float64(epsilon)), float64(study.Processes-1))
}

// vector is a vector clock: for each process, the latest tick that is known of.
// A vector never changes, so moments between two receipts share one.
type vector []int32

// moment is a tick at which a process's local predicate was true.
type moment struct {
	tick  int32
	clock *vector
}

// gap draws the ticks until the next success.
func gap(random *rand.Rand, chance float64) int {
	return 1 + int(min(math.Log(1-random.Float64())/math.Log1p(-chance), math.MaxInt32))
}

// execute runs the processes, and returns each one's true moments. A message
// goes to a random other, and arrives in time for the next tick.
func execute(study *scenario.SkewStudy, random *rand.Rand) [][]moment {
	n := study.Processes
	moments, clocks := make([][]moment, n), slices.Repeat([]*vector{new(make(vector, n))}, n)
	// Slot tick*n+process is one process's turn in one tick.
	nextSend := math.MaxInt
	if study.Sends > 0 {
		nextSend = n + gap(random, study.Sends)
	}
	for slot := n - 1 + gap(random, study.Truth); slot < (study.Ticks+1)*n; slot += gap(random, study.Truth) {
		for ; nextSend/n < slot/n; nextSend += gap(random, study.Sends) {
			from := nextSend % n
			to := (from + 1 + random.IntN(n-1)) % n
			merged := slices.Clone(*clocks[to])
			merged.merge(*clocks[from])
			merged[from], clocks[to] = int32(nextSend/n), &merged
		}
		moments[slot%n] = append(moments[slot%n], moment{int32(slot / n), clocks[slot%n]})
	}
	return moments
}

func (v vector) merge(other vector) {
	for i, tick := range other {
		v[i] = max(v[i], tick)
	}
}

// garg is Garg and Waldecker's monitor of a weak conjunctive predicate. It keeps
// a queue of moments for each process, and knows nothing of physical time.
type garg struct {
	queues [][]moment
	// known merges the clocks of all heads so far. A head at or below its entry
	// happened before another head, and so can be in no consistent snapshot.
	known vector
	// order is a heap of the processes by their head's tick, and place its inverse.
	order, place []int
	latest       int32
	// unchecked says that known has changed since every head was last checked.
	unchecked bool
}

func (g *garg) head(process int) int32 { return g.queues[process][0].tick }

func (g *garg) Len() int { return len(g.order) }
func (g *garg) Push(any) { panic("the heap keeps its size") }
func (g *garg) Pop() any { panic("the heap keeps its size") }

func (g *garg) Less(i, j int) bool {
	a, b := g.order[i], g.order[j]
	return g.head(a) < g.head(b) || g.head(a) == g.head(b) && a < b
}

func (g *garg) Swap(i, j int) {
	g.order[i], g.order[j] = g.order[j], g.order[i]
	g.place[g.order[i]], g.place[g.order[j]] = i, j
}

// advance drops a process's head, and reports whether it has another.
func (g *garg) advance(process int) bool {
	q := g.queues[process]
	if len(q) == 1 {
		return false
	}
	if q[1].clock != q[0].clock {
		g.known.merge(*q[1].clock)
		g.unchecked = true
	}
	g.unchecked = g.unchecked || q[1].tick <= g.known[process]
	g.queues[process], g.latest = q[1:], max(g.latest, q[1].tick)
	heap.Fix(g, g.place[process])
	return true
}

// settle drops heads until they are all concurrent, and reports whether they are.
func (g *garg) settle() bool {
	for g.unchecked {
		g.unchecked = false
		for process := range g.queues {
			for g.head(process) <= g.known[process] {
				if !g.advance(process) {
					return false
				}
			}
		}
	}
	return true
}

// spreads runs the monitor over one execution. After each alarm it advances only
// the earliest process. It counts the alarms by the ticks that their snapshot spans.
func spreads(moments [][]moment) (counts []int) {
	g := &garg{queues: moments, known: make(vector, len(moments)), unchecked: true}
	for process, q := range moments {
		if len(q) == 0 {
			return nil
		}
		g.order, g.place, g.latest = append(g.order, process), append(g.place, process), max(g.latest, q[0].tick)
		g.known.merge(*q[0].clock)
	}
	heap.Init(g)
	for more := true; more && g.settle(); more = g.advance(g.order[0]) {
		spread := int(g.latest - g.head(g.order[0]))
		if spread >= len(counts) {
			counts = append(counts, make([]int, spread+1-len(counts))...)
		}
		counts[spread]++
	}
	return counts
}
