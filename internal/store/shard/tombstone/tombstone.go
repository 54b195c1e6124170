// Package tombstone remembers, in bounded space, the processes that were forgotten.
//
// A forgotten process's events may be sent again, and must not then be judged again. The names
// that were forgotten last are recognised by a Tombstone, and all the rest by their time.
package tombstone

import (
	"cmp"
	"hash/fnv"
	"maps"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// mostTombstones bounds what forgotten names cost: about 1 MB of a checkpoint.
const mostTombstones = 1 << 15

// Tombstone says where a process's events stopped, and the label at which it left.
type Tombstone struct {
	Incarnation, NextSeq uint64
	Until                int64
}

// Set is a bounded set of them, by name.
type Set struct {
	// byName has a hash of each name.
	byName map[uint64]Tombstone
	// floor is the latest until of those that were dropped.
	floor int64
	// lastLeft is only a place in the format, which the fifth release's checkpoints share.
	lastLeft int64
}

// NewSet returns an empty set.
func NewSet() Set {
	return Set{byName: map[uint64]Tombstone{}, floor: math.MinInt64, lastLeft: math.MinInt64}
}

func hashName(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// Find returns a name's tombstone, if it is still kept.
func (s *Set) Find(name string) (stone Tombstone, ok bool) {
	if len(s.byName) > 0 {
		stone, ok = s.byName[hashName(name)]
	}
	return stone, ok
}

// Add keeps a tombstone. It makes room by dropping the earlier half. To go by labels, and not by the order of
// leaving, keeps a few clocks that were far ahead from raising the floor over everyone.
func (s *Set) Add(name string, stone Tombstone) {
	if len(s.byName) >= mostTombstones {
		type dated struct {
			until int64
			hash  uint64
		}
		all := make([]dated, 0, len(s.byName))
		for hash, each := range s.byName {
			all = append(all, dated{each.Until, hash})
		}
		slices.SortFunc(all, func(a, b dated) int { return cmp.Or(cmp.Compare(a.until, b.until), cmp.Compare(a.hash, b.hash)) })
		for _, each := range all[:len(all)/2] {
			s.floor = max(s.floor, each.until)
			delete(s.byName, each.hash)
		}
	}
	s.byName[hashName(name)] = stone
}

// Until returns the latest label at which a forgotten process of that name can have left.
func (s *Set) Until(name string) int64 {
	if stone, ok := s.Find(name); ok {
		return stone.Until
	}
	return s.floor
}

// Visit saves or restores the set.
func (s *Set) Visit(c *serial.Codec) {
	serial.Ints(c, &s.floor)
	serial.Ints(c, &s.lastLeft)
	hashes := slices.Sorted(maps.Keys(s.byName))
	serial.Slice(c, &hashes, func(hash *uint64) {
		serial.Ints(c, hash)
		stone := s.byName[*hash]
		serial.Ints(c, &stone.Incarnation, &stone.NextSeq)
		serial.Near(c, &stone.Until, s.floor)
		if c.Reading() {
			s.byName[*hash] = stone
		}
	})
}
