package bytime

import (
	"cmp"
	"hash/maphash"
	"maps"
)

// mostLines take about 60 MB while they are summed up.
const mostLines = 1 << 17

// Part is the predicates that one pass of a report covers. A period may have had more than fit in memory,
// so the pass halves its part as often as it must. The zero value has them all.
type Part struct {
	// It has those whose hashes begin with so many bits of prefix.
	bits   int
	prefix uint64
	// most is mostLines, but in tests.
	most int
}

// Next moves on to the predicates that follow, and reports whether there are any.
func (p *Part) Next() bool {
	p.prefix++
	return p.prefix < 1<<p.bits
}

var partSeed = maphash.MakeSeed()

// has takes a key, in whatever order of its names. A nil part has all.
func (p *Part) has(key string) bool {
	if p == nil || p.bits == 0 {
		return true
	}
	var hash uint64
	for len(key) > 0 {
		var name string
		name, key = cutName(key)
		hash += maphash.String(partSeed, name)
	}
	return hash>>(64-p.bits) == p.prefix
}

// fit halves a part if a map of its predicates is too large, and deletes those that it no longer has.
func fit[Value any](p *Part, byKey map[identity]Value) {
	// Past this, only equal hashes could be left to tell apart.
	const mostBits = 32
	most := cmp.Or(p.most, mostLines)
	if len(byKey) <= most {
		return
	}
	for {
		maps.DeleteFunc(byKey, func(id identity, _ Value) bool { return !p.has(string(id)) })
		if len(byKey) <= most/4*3 || p.bits == mostBits {
			return
		}
		p.bits, p.prefix = p.bits+1, 2*p.prefix
	}
}
