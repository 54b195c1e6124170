package pairs

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
)

// want notes that an edge is about to be searched.
func (w *worker) want(e *edge) {
	for _, m := range [...]int32{e.owner, e.partner} {
		if w.fetched.Add(m) {
			w.ids = append(w.ids, m)
		}
	}
}

// prefetch fetches the newest spells of the members that are wanted.
func (r *rule) prefetch(w *worker) {
	for depth := range column.Depths {
		for _, m := range w.ids {
			r.Members[m].Track.PrefetchView(r.Members[m].Slot, depth)
		}
	}
	for _, m := range w.ids {
		w.fetched[m/kernel.ChunkSize] = 0
	}
	w.ids = w.ids[:0]
}

// prefetchHits fetches what their trials will read.
func (w *worker) prefetchHits() {
	if len(w.hits) == 0 {
		return
	}
	first, last := w.hits[0], w.hits[0]
	for _, h := range w.hits[1:] {
		first.A, first.B, last.A, last.B = min(first.A, h.A), min(first.B, h.B), max(last.A, h.A), max(last.B, h.B)
	}
	for depth := range column.Depths + 1 {
		w.a.Prefetch(int(first.A), int(last.A-first.A), depth)
		w.b.Prefetch(int(first.B), int(last.B-first.B), depth)
	}
}
