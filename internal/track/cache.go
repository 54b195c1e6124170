package track

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"
)

const (
	// A process keeps up to cachedChunks besides its newest, or up to hubChunks
	// while there is room. A hub fills a chunk every few milliseconds.
	cachedChunks = 16
	hubChunks    = 128
	// A chunk is dropped once it has been unused for cacheTime. Reading manyLoads
	// from History between two ticks shows that most predicates are behind. The
	// roomyChunks most recently used then stay, for up to behindTime.
	cacheTime   = 100 * time.Millisecond
	behindTime  = 5 * time.Second
	manyLoads   = 32
	roomyChunks = 6144
	spareChunks = 4096
	// The smallest of the sizeClasses has room for under plainLinks stamps.
	sizeClasses = 4
	plainLinks  = 4096
)

// historyError carries a failed read out of the code that merely follows
// events, up to Guard.
type historyError struct{ error }

// Guard runs work, which may read events, and returns the error if History
// fails. The store is unusable from then on.
func (s *Store) Guard(work func()) (err error) {
	if s.err != nil {
		return s.err
	}
	defer func() {
		switch r := recover().(type) {
		case nil:
		case historyError:
			s.err, err = r.error, r.error
		default:
			panic(r)
		}
	}()
	work()
	return nil
}

func (t *Track) chunk(pos uint64) *Chunk {
	for _, c := range slices.Backward(t.cache) {
		if c.holds(pos) {
			c.used = t.store.now
			return c
		}
	}
	c, w, err := t.load(pos)
	if err != nil {
		panic(historyError{fmt.Errorf("reading the history of %q at position %d: %w", t.Name, pos, err)})
	}
	if c.holds(t.count - 1) {
		t.tail, t.writer = c, w
	} else {
		t.store.loads++
		t.keep(c)
	}
	return c
}

// load decodes a chunk again from History.
func (t *Track) load(pos uint64) (*Chunk, *writer, error) {
	memo, frames, err := t.store.history.Chunk(t.id, pos)
	if err != nil {
		return nil, nil, err
	}
	c, w := t.store.newChunk(t), &writer{}
	if err := w.readMemo(c, memo); err != nil {
		return nil, nil, err
	}
	for i := range frames {
		if c.base+uint64(len(c.Points)) >= t.count {
			break
		}
		if err := w.decode(c, &frames[i]); err != nil {
			return nil, nil, err
		}
		w.label(c, &frames[i], false)
	}
	if !c.holds(pos) {
		return nil, nil, errors.New("its chunk is incomplete")
	}
	for i := range t.marks {
		t.marks[i].apply(c)
	}
	return c, w, nil
}

// keep caches a chunk in place of the one that has been unused the longest.
func (t *Track) keep(c *Chunk) {
	s := t.store
	c.used = s.now
	if len(t.cache) == 0 {
		s.caching = append(s.caching, t)
	}
	if len(t.cache) >= hubChunks || len(t.cache) >= cachedChunks && s.cached >= roomyChunks {
		oldest := 0
		for i, old := range t.cache {
			if old.used < t.cache[oldest].used {
				oldest = i
			}
		}
		s.retired = append(s.retired, t.cache[oldest])
		t.cache = slices.Delete(t.cache, oldest, oldest+1)
	} else {
		s.cached++
	}
	t.cache = append(t.cache, c)
}

// Trim drops what has not been used since the last Trim. It is for a user that
// never calls Tick.
func (s *Store) Trim() {
	for _, t := range s.caching {
		for _, c := range t.cache {
			c.used -= cacheTime
		}
	}
	s.evict()
}

func (s *Store) evict() {
	if s.loads >= manyLoads {
		s.behindUntil = s.now + behindTime
	}
	oldest := s.now - cacheTime
	if s.loads = 0; s.now < s.behindUntil {
		oldest = min(oldest, s.leastRecent(roomyChunks))
	}
	s.cached = 0
	s.caching = slices.DeleteFunc(s.caching, func(t *Track) bool {
		t.cache = slices.DeleteFunc(t.cache, func(c *Chunk) bool {
			if c.used < oldest {
				s.retired = append(s.retired, c)
			}
			return c.used < oldest
		})
		s.cached += len(t.cache)
		return len(t.cache) == 0
	})
	s.Release()
}

// leastRecent returns a time of use from which on there are at most n chunks.
func (s *Store) leastRecent(n int) time.Duration {
	if s.cached <= n {
		return s.now - behindTime
	}
	uses := make([]time.Duration, 0, s.cached)
	for _, t := range s.caching {
		for _, c := range t.cache {
			uses = append(uses, c.used)
		}
	}
	slices.Sort(uses)
	return max(uses[len(uses)-n-1]+1, s.now-behindTime)
}

// Release declares that no At is held, so that dropped chunks can be reused.
func (s *Store) Release() {
	if len(s.retired) > 0 {
		s.recycle()
	}
}

func (s *Store) recycle() {
	for _, c := range s.retired {
		if size := c.sizeClass(); len(s.spare[size]) < spareChunks>>(2*size) {
			s.spare[size] = append(s.spare[size], c)
		}
	}
	clear(s.retired)
	s.retired = s.retired[:0]
}

// sizeClass rises by one for each fourfold of the room for stamps. A hub's chunks
// are kept for hubs, or every chunk would in turn be grown to a hub's size.
func (c *Chunk) sizeClass() int {
	if c == nil {
		return 0
	}
	return min((bits.Len(uint(cap(c.table.Links)/plainLinks))+1)/2, sizeClasses-1)
}

func (s *Store) newChunk(t *Track) *Chunk {
	var c *Chunk
	spare := &s.spare[t.tail.sizeClass()]
	if n := len(*spare); n > 0 {
		c, (*spare)[n-1], *spare = (*spare)[n-1], nil, (*spare)[:n-1]
		c.reset()
		c.carry.reset()
	} else {
		c = &Chunk{carry: &Chunk{}}
	}
	c.track, c.carry.track = t, t
	return c
}
