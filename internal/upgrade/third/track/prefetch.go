package track

import "github.com/skewmon/skewmon/internal/base/prefetch"

// addLevels counts the pointers from an offer to what its frame writes.
const addLevels = 3

// prefetchAdd fetches one level of what it takes to add a frame.
func (t *Track) prefetchAdd(o *Offer, depth int) {
	if depth == 0 {
		prefetch.Object(t)
		prefetch.Object(o.Frame)
		return
	}
	c, w, f := t.tail.Load(), t.writer, o.Frame
	switch {
	case c == nil || w == nil:
	case depth == 1:
		prefetch.Object(c)
		prefetch.Object(w)
		prefetch.Slice(f.Body)
		prefetch.Room(t.runs, 0)
		prefetch.Room(t.epsilons, 0)
		prefetch.Room(t.arrivals, 0)
		prefetch.Slice(t.watches)
	default:
		w.unpacker.Prefetch(f, &c.table)
		prefetch.Room(c.Points, f.Count)
		prefetch.Room(c.keys.of, f.Count)
		prefetch.Slice(c.clocks[len(c.clocks):min(len(c.clocks)+1, cap(c.clocks))])
	}
}

// PrefetchTail fetches the newest chunk, without its events.
func (t *Track) PrefetchTail() { prefetch.Object(t.tail.Load()) }

// PrefetchKeys fetches the newest chunk's keys from a little before a position.
func (t *Track) PrefetchKeys(pos uint64) {
	const behind = 8
	if c := t.tail.Load(); c != nil && pos-c.base < uint64(len(c.keys.of)) {
		prefetch.Slice(c.keys.of[max(pos-c.base, behind)-behind:])
	}
}

// Prefetch fetches the events from index i up to j, with their stamps.
func (c *Chunk) Prefetch(i, j int) {
	prefetch.Slice(c.table.Ends[i:j])
	prefetch.Slice(c.Points[i:j])
	prefetch.Slice(c.senders)
	prefetch.Slice(c.table.Peers)
	prefetch.Slice(c.table.Links[c.table.Start(i).Links:c.table.Start(j).Links])
}

// Each visits the tracks in order, and fetches ahead what is kept of each besides its events.
func (s *Store) Each(visit func(*Track)) {
	const levels, apart = 2, 4
	prefetch.Pipeline(len(s.Tracks), levels, apart, func(i, depth int) {
		t := s.Tracks[i]
		if depth == 0 {
			prefetch.Object(t)
			return
		}
		prefetch.Text(t.Name)
		prefetch.Slice(t.runs)
		prefetch.Slice(t.arrivals)
		prefetch.Slice(t.epsilons)
		prefetch.Slice(t.leaps)
	}, func(i int) { visit(s.Tracks[i]) })
}
