package verdictlog

import (
	"math/bits"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// usage is a predicate's newest slot, which is nil if it has none.
type usage struct {
	// predicate is the detector's own pointer, which is quick to compare. It is nil only in a free place.
	predicate *verdict.Predicate
	slot      *slot
	counts    *tally
	id        uint32
	number    int32
}

// usages is a hash table by predicate ID, with linear probing. Unlike a map's, its places can be fetched ahead.
type usages struct {
	// places has a length that is a power of two, and at most half of them are taken.
	places []usage
	taken  int
}

func newUsages() usages { return usages{places: make([]usage, 1<<6)} }

// home is where the search for an ID begins.
func (t *usages) home(id uint32) int {
	const oddGoldenRatio = 0x9e3779b97f4a7c15
	place, _ := bits.Mul64(uint64(id)*oddGoldenRatio, uint64(len(t.places)))
	return int(place)
}

// find returns an ID's place, or a free one. It is good until the next put.
func (t *usages) find(id uint32) *usage {
	for i := t.home(id); ; i = (i + 1) & (len(t.places) - 1) {
		if u := &t.places[i]; u.id == id || u.predicate == nil {
			return u
		}
	}
}

func (t *usages) put(u usage) {
	if 2*t.taken >= len(t.places) {
		old := t.places
		*t = usages{places: make([]usage, 2*len(old))}
		for _, kept := range old {
			if kept.slot != nil {
				t.put(kept)
			}
		}
	}
	place := t.find(u.id)
	if place.predicate == nil {
		t.taken++
	}
	*place = u
}
