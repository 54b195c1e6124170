package track

import (
	"errors"
	"fmt"
	"slices"
	"sort"
)

// maxCached is how many chunks stay decoded, besides each process's newest.
const maxCached = 8192

func (t *Track) newChunk() *Chunk { return &Chunk{track: t, carry: &Chunk{track: t}} }

// inMemory yields the track's decoded chunks.
func (t *Track) inMemory(yield func(*Chunk) bool) {
	if t.tail == nil || yield(t.tail) {
		slices.Values(t.older)(yield)
	}
}

// olderFrom returns the index of the first older chunk that ends after pos.
func (t *Track) olderFrom(pos uint64) int {
	return sort.Search(len(t.older), func(i int) bool { return t.older[i].base+uint64(len(t.older[i].Points)) > pos })
}

// chunk returns the chunk that holds pos. Until the next Release it is the same
// one, so two Ats for one event are equal.
func (t *Track) chunk(pos uint64) *Chunk {
	if i := t.olderFrom(pos); i < len(t.older) && t.older[i].holds(pos) {
		return t.older[i]
	}
	c, w, err := t.load(pos)
	if err != nil {
		panic(historyError{fmt.Errorf("reading the history of %q at position %d: %w", t.Name, pos, err)})
	}
	if c.holds(t.count - 1) {
		t.tail, t.writer = c, w
	} else {
		t.keep(c)
	}
	return c
}

func (t *Track) keep(c *Chunk) {
	t.older = slices.Insert(t.older, t.olderFrom(c.base), c)
	t.store.cached++
}

// Release declares that no At is held, so that older chunks may be dropped.
func (s *Store) Release() {
	if s.cached > maxCached {
		for _, t := range s.Tracks {
			t.older = nil
		}
		s.cached = 0
	}
}

// load decodes a chunk again from History.
func (t *Track) load(pos uint64) (*Chunk, *writer, error) {
	memo, frames, err := t.store.history.Chunk(t.id, pos)
	if err != nil {
		return nil, nil, err
	}
	c, w, batch := t.newChunk(), &writer{}, &t.store.batch
	if err := w.readMemo(c, memo); err != nil {
		return nil, nil, err
	}
	for i := range frames {
		if c.base+uint64(len(c.Points)) >= t.count {
			break
		}
		if err := w.decode(c, &frames[i], batch); err != nil {
			return nil, nil, err
		}
		w.label(c, &frames[i], batch, false)
	}
	if !c.holds(pos) {
		return nil, nil, errors.New("its chunk is incomplete")
	}
	for i := range t.marks {
		t.marks[i].apply(c)
	}
	c.classify()
	return c, w, nil
}
