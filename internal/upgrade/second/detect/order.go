package detect

import (
	"hash/fnv"
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A predicate that has ended may come again: its member returns, or its relay is late once
// more. Its verdicts must not then go back, even if the clock that dated them did.

// mostEndings bounds how many predicates are remembered for that.
const mostEndings = 1 << 16

// endings holds how far the predicates that ended last had published, by a hash of their names.
type endings struct {
	reached map[uint64]int64
	// order lists the hashes, oldest first.
	order []uint64
}

func hashOf(name *verdict.Predicate) uint64 {
	id, h := identify(name.Rule, name.Processes), fnv.New64a()
	h.Write([]byte(id.rule + "\x00" + id.first + "\x00" + id.rest))
	return h.Sum64()
}

// note remembers how far p has published under its present name.
func (e *endings) note(p *predicate) {
	if reached := p.reached(); reached != math.MinInt64 {
		e.raise(hashOf(p.name), reached)
	}
}

// keepInOrder raises a verdict's from to its name's newest, and reports whether anything is left of it.
// It is for `all` rules, whose versions run side by side if they have different members at first.
func (e *endings) keepInOrder(v *verdict.Verdict) bool {
	hash := hashOf(v.Predicate)
	e.raise(hash, v.From)
	if v.From = e.reached[hash]; v.To != 0 && v.To <= v.From {
		v.To = v.From
		return v.Ended || v.Folded
	}
	return true
}

func (e *endings) raise(hash uint64, reached int64) {
	if before, known := e.reached[hash]; known {
		e.reached[hash] = max(before, reached)
		return
	}
	e.reached[hash], e.order = reached, append(e.order, hash)
	if len(e.order) > mostEndings {
		delete(e.reached, e.order[0])
		e.order = e.order[1:]
	}
}

// recall keeps p from going back over what was published under its name.
func (e *endings) recall(p *predicate) {
	if len(e.order) == 0 {
		return
	}
	if reached, known := e.reached[hashOf(p.name)]; known {
		p.startAfter(reached)
	}
}

// reached returns the label before which no later verdict under p's name may begin.
func (p *predicate) reached() int64 {
	if body, ok := p.body.(*late); ok {
		return body.published
	}
	return p.lastFrom
}

func (p *predicate) startAfter(label int64) {
	if body, ok := p.body.(*late); ok {
		body.published = max(body.published, label)
	} else {
		p.lastFrom = max(p.lastFrom, label)
	}
}

func (e *endings) visit(c *serial.Codec) {
	serial.Slice(c, &e.order, func(hash *uint64) {
		serial.Ints(c, hash)
		reached := e.reached[*hash]
		serial.Ints(c, &reached)
		e.reached[*hash] = reached
	})
}
