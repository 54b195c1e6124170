package track

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/prefetch"
)

// shelf lists a process's decoded chunks besides its tail, in order. Readers take no
// lock, so a chunk is added to a copy. Chunks are taken out only while nobody reads.
type shelf struct{ list atomic.Pointer[[]shelved] }

// shelved repeats a chunk's extent, so that a search reads no other chunk.
type shelved struct {
	base, end uint64
	chunk     *Chunk
	weight    int
	// used is the store's time when it was last read. It is atomic among readers.
	used int64
}

func (s *shelf) all() []shelved {
	if list := s.list.Load(); list != nil {
		return *list
	}
	return nil
}

// search returns the index of the first chunk that ends after pos.
func search(list []shelved, pos uint64) int {
	lo, hi := 0, len(list)
	for lo < hi {
		if mid := (lo + hi) / 2; list[mid].end <= pos {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// find returns the chunk that holds pos, if there is one, and notes its use.
func (s *shelf) find(pos uint64, now time.Duration) *Chunk {
	list := s.all()
	i := search(list, pos)
	if i == len(list) || pos < list[i].base {
		return nil
	}
	if atomic.LoadInt64(&list[i].used) < int64(now) {
		atomic.StoreInt64(&list[i].used, int64(now))
	}
	return list[i].chunk
}

// add returns how many chunks there then are. One caller may add at a time.
func (s *shelf) add(c *Chunk, used time.Duration) int {
	old := s.all()
	list := make([]shelved, len(old), len(old)+1)
	for i := range old {
		list[i] = shelved{old[i].base, old[i].end, old[i].chunk, old[i].weight, atomic.LoadInt64(&old[i].used)}
	}
	list = slices.Insert(list, search(list, c.base), shelved{c.base, c.base + uint64(len(c.Points)), c, c.weight(), int64(used)})
	s.list.Store(&list)
	return len(list)
}

// drop takes out the chunks for which unwanted is true, and returns how many are left.
func (s *shelf) drop(unwanted func(shelved) bool) int {
	list := s.list.Load()
	*list = slices.DeleteFunc(*list, unwanted)
	return len(*list)
}

// prefetch fetches what it takes to drop a chunk that is unused since a time, a level of pointers at a time.
func (s *shelf) prefetch(depth int, since time.Duration) {
	switch depth {
	case 0:
		prefetch.Object(s)
	case 1:
		prefetch.Object(s.list.Load())
	case 2:
		prefetch.Slice(s.all())
	default:
		if list := s.all(); len(list) > 0 && list[0].used < int64(since) {
			prefetch.Object(list[0].chunk)
		}
	}
}
