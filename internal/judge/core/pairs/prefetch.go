package pairs

import (
	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A load that must wait for memory costs as much as a whole visit, and twenty that are asked for together cost little more than one.
// So a task first fetches what its visits will read. None of this changes a result.

// fetcher is what a worker has asked for lately.
type fetcher struct {
	rule *rule
	step int
	// fetched has the members in all, and wanted those of them that are not fetched yet.
	fetched kernel.Set
	all     []int32
	wanted  []column.Fetch
	// Of so many recent visits, so many have had hits.
	visits, withHits int
}

// mostFetched is about how many members stay in a core's own cache.
const mostFetched = 160

// want notes that an edge is about to be searched.
func (r *rule) want(w *worker, e *edge) {
	f := &w.fetcher
	if len(f.wanted) == 0 && (f.rule != r || f.step != r.steps || len(f.all) > mostFetched) {
		for _, m := range f.all {
			f.fetched.Remove(m)
		}
		f.rule, f.step, f.all = r, r.steps, f.all[:0]
	}
	if e.line != nil {
		prefetch.Object(&e.line.progress)
	}
	f.visits++
	from, to := r.window(e.owner, e.partner)
	if to-from >= kernel.Slice {
		// The processor follows a backlog's long columns by itself, and its hits lie far apart.
		return
	}
	for _, m := range [...]int32{e.owner, e.partner} {
		if member := &r.Members[m]; f.fetched.Add(m) {
			f.all = append(f.all, m)
			f.wanted = append(f.wanted, column.Fetch{Track: member.Track, Slot: member.Slot, From: from - r.epsilon, To: r.Env.Watermark(member.Process)})
		}
	}
}

// fetch fetches the spells of the members that are wanted.
func (f *fetcher) fetch() {
	column.FetchViews(f.wanted, f.detail())
	if f.wanted = f.wanted[:0]; f.visits > 1<<10 {
		f.visits, f.withHits = f.visits/2, f.withHits/2
	}
}

// detail is how much of each member pays to be fetched before it is known to have a hit.
func (f *fetcher) detail() column.Detail {
	switch {
	case f.withHits > f.visits/2:
		return column.Rows
	case f.withHits > f.visits/16:
		return column.Columns
	}
	return column.Spells
}

// fetchSpells fetches what the trials of the hits will read.
func (w *worker) fetchSpells() {
	for _, h := range w.hits[:min(len(w.hits), mostFetched)] {
		w.a.FetchSpell(int(h.A))
		w.b.FetchSpell(int(h.B))
	}
}

// fetchHits fetches what may part them.
func (w *worker) fetchHits(e *edge, window event.Range) {
	if len(w.hits) == 0 {
		return
	}
	if e.line != nil {
		prefetch.Object(e.line)
	}
	if w.withHits++; window.Width() >= kernel.Slice || w.detail() == column.Rows {
		return
	}
	first, last := w.hits[0], w.hits[0]
	for _, h := range w.hits[1:] {
		first.A, first.B, last.A, last.B = min(first.A, h.A), min(first.B, h.B), max(last.A, h.A), max(last.B, h.B)
	}
	w.a.FetchColumns(int(first.A))
	w.b.FetchColumns(int(first.B))
	w.a.FetchRows(int(first.A), int(last.A))
	w.b.FetchRows(int(first.B), int(last.B))
}
