package core

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Add saves frames, and sets each one's entry in refusals to nil or to why it was not saved.
// History must have those that were saved before the next call of any method.
func (j *Judge) Add(frames []event.Frame, refusals []error) {
	j.evict()
	j.next = append(j.next[:0], make([]int32, len(frames))...)
	for i := range frames {
		id := j.idOf(frames[i].Process)
		p := &j.processes[id]
		if j.arrived.Add(id) {
			p.first = int32(i)
		} else {
			j.next[p.last] = int32(i)
		}
		p.last = int32(i)
	}
	chunks := j.arrived.Chunks(nil)
	j.pool.Each(len(chunks), func(worker, task int) { j.addChunk(j.workers[worker], chunks[task], frames, refusals) })
	for _, chunk := range chunks {
		for id := range j.arrived.In(chunk) {
			j.moved(id)
		}
		j.arrived[chunk] = 0
	}
	j.applyMoves()
}

func (j *Judge) addChunk(w *worker, chunk int32, frames []event.Frame, refusals []error) {
	w.ids = slices.AppendSeq(w.ids[:0], j.arrived.In(chunk))
	prefetch.Pipeline(len(w.ids), column.Depths, 1, func(n, depth int) {
		p := &j.processes[w.ids[n]]
		p.track.PrefetchAdd(&frames[p.first], depth)
	}, func(n int) {
		id := w.ids[n]
		p := &j.processes[id]
		for i := p.first; ; i = j.next[i] {
			refusals[i] = p.track.Add(&frames[i], w.Reader)
			if refusals[i] == nil {
				w.noteMoves(id, p)
			}
			if i == p.last {
				break
			}
		}
		j.watermarks[id] = p.track.Watermark()
	})
}

// noteMoves lists the return and the leaving that a frame has brought.
func (w *worker) noteMoves(id int32, p *process) {
	if p.left < column.Dusk {
		p.away, p.left = append(p.away, event.Range{Lo: p.left, Hi: max(p.left, p.track.Resumed())}), column.Dusk
		w.moves = append(w.moves, move{id, p.track.Resumed(), true})
	}
	if p.track.Ended() {
		p.left = p.track.Watermark()
		w.moves = append(w.moves, move{id, p.left, false})
	}
}

// applyMoves takes them in the order of processes, which does not depend on the workers.
func (j *Judge) applyMoves() {
	var moves []move
	for _, w := range j.workers {
		moves, w.moves = append(moves, w.moves...), w.moves[:0]
	}
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(a.process, b.process) })
	for i, m := range moves {
		j.apply(m)
		if !m.returns && (i+1 == len(moves) || moves[i+1].process != m.process) {
			j.noteEnd(m.process)
		}
	}
}
