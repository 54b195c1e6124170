package track

import (
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A condition may take milliseconds for each state. If that were spent as events are saved or read back, it would
// delay every rule. So a classifier with a Pricer gives keys only once they are asked for, and says what each has cost.

// The answers for the last dearChunks that have cost dearChunk nanoseconds outlast those chunks.
const dearChunks, dearChunk = 1024, 10_000_000

// States that cost dearState nanoseconds are evaluated on all cores.
const dearState = 100_000

// prices is what a classifier with a Pricer remembers. Its lock also covers its keys in each chunk.
type prices struct {
	mu           sync.Mutex
	newer, older map[chunkName]answers
}

type chunkName struct {
	track *Track
	base  uint64
}

// answers are a Pricer's for the first events of a chunk.
type answers struct {
	classes []rules.Class
	costs   []int32
	total   int
}

func (p *prices) recall(name chunkName) answers {
	if known, ok := p.newer[name]; ok {
		return known
	}
	return p.older[name]
}

func (p *prices) remember(name chunkName, a answers) {
	if p.newer == nil || len(p.newer) >= dearChunks {
		p.older, p.newer = p.newer, map[chunkName]answers{}
	}
	p.newer[name] = a
}

// price extends a chunk's answers up to an index.
func (c *Chunk) price(set *keys, to int) {
	by, name := set.by, chunkName{c.track, c.base}
	if set.answers == nil {
		set.answers = new(by.prices.recall(name))
	}
	a := set.answers
	for from := len(a.classes); from < to; from = len(a.classes) {
		cores, count := 1, 1
		if usual := a.total / max(from, 1); usual >= dearState {
			cores = workerpool.Cores()
			count = cores * max(dearChunk/usual, 1)
		}
		c.priceNext(by, a, min(count, len(c.Points)-from), cores)
	}
	if a.total >= dearChunk {
		by.prices.remember(name, *a)
	}
}

// priceNext adds the answers for so many more events. They are charged only as they are asked for, so the cores change nothing.
func (c *Chunk) priceNext(by *Classifier, a *answers, count, cores int) {
	from := len(a.classes)
	a.classes, a.costs = append(a.classes, make([]rules.Class, count)...), append(a.costs, make([]int32, count)...)
	evaluates := func(i int) bool { return c.Points[i].Flags&Opens != 0 || i == 0 && c.Points[i].Flags&Unknown == 0 }
	evaluate := func(_, task int) {
		if i := from + task; evaluates(i) {
			class, cost := by.Pricer(At{c, i}.State())
			a.classes[i], a.costs[i] = class, int32(cost)
		}
	}
	if count == 1 {
		evaluate(0, 0)
	} else {
		pool := workerpool.New(cores)
		defer pool.Dismiss()
		pool.Each(count, evaluate)
	}
	for i := from; i < from+count; i++ {
		if a.total += int(a.costs[i]); !evaluates(i) && c.Points[i].Flags&Unknown == 0 {
			a.classes[i] = a.classes[i-1]
		}
	}
}

// extendPriced is extend for such a classifier.
func (c *Chunk) extendPriced(by *Classifier) {
	by.prices.mu.Lock()
	defer by.prices.mu.Unlock()
	set := c.keysBy(by)
	from := len(set.of)
	if from == len(c.Points) {
		return
	}
	c.price(set, len(c.Points))
	set.of = slices.Grow(set.of, len(c.Points)-from)[:len(c.Points)]
	for i := from; i < len(c.Points); i++ {
		set.give(i, &c.Points[i], set.answers.classes[i])
	}
}

// Cost returns the nanoseconds that the event's class counts for. The classifier must have a Pricer, and watch the process.
func (e At) Cost(by *Classifier) int {
	by.prices.mu.Lock()
	defer by.prices.mu.Unlock()
	set := e.Chunk.keysBy(by)
	e.Chunk.price(set, e.Index+1)
	return int(set.answers.costs[e.Index])
}
