package track

import (
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// A condition may take milliseconds for each state. If that were spent as events are saved or read back, it would
// delay every rule. So a classifier with a Pricer gives keys only once they are asked for, and says what each has cost.

// The answers for the last dearChunks that have cost dearChunk nanoseconds outlast those chunks.
const dearChunks, dearChunk = 1024, 10_000_000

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
	for i := len(a.classes); i < to; i++ {
		class, cost := rules.Never, 0
		switch flags := c.Points[i].Flags; {
		case flags&Opens != 0:
			class, cost = by.Pricer(c.state(i))
		case flags&Unknown != 0:
		case i == 0:
			class, cost = by.Pricer(c.carry.state(0))
		default:
			class = a.classes[i-1]
		}
		a.classes, a.costs, a.total = append(a.classes, class), append(a.costs, int32(cost)), a.total+cost
	}
	if a.total >= dearChunk {
		by.prices.remember(name, *a)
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
