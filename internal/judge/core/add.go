package core

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Offer is a frame, and what became of it.
type Offer struct {
	Frame *event.Frame
	// Turn asks that it begin a page, if it is a key frame.
	Turn bool
	// Memo, if set, is that of a page which the frame began in another judge. The process goes on from there, after a gap.
	// Since is a label from which it was a member before that. If that is 0, a frame that follows what is saved here just does so.
	Memo  []byte
	Since int64
	// Anew is set if a frame with a Memo has numbers that are saved here.
	Anew column.Anew
	// SkipTo, unless it is 0, makes the time up to there a gap, if it is a key frame that continues its incarnation.
	SkipTo int64
	// Archived says that Config.Archive will have its Head.
	Archived bool

	// Err says why it was not saved.
	Err error
	// Head is that of the page which it began, if any, and is valid until the next call of any method.
	Head *column.Head
	// Watermark is its process's after it, and Last says that it ended its incarnation.
	Watermark int64
	Last      bool
}

// Add is Take for a caller that only asks which frames were saved. It sets each one's entry in refusals to its Err.
func (j *Judge) Add(frames []event.Frame, refusals []error) {
	j.offers = j.offers[:0]
	for i := range frames {
		j.offers = append(j.offers, Offer{Frame: &frames[i]})
	}
	j.Take(j.offers)
	for i := range frames {
		refusals[i] = j.offers[i].Err
	}
	clear(j.offers)
}

// Take saves frames. History must have those that were saved before the next call of any method.
func (j *Judge) Take(offers []Offer) {
	j.evict()
	j.taken += len(offers)
	j.next = append(j.next[:0], make([]int32, len(offers))...)
	for i := range offers {
		j.next[i] = j.idOf(offers[i].Frame.Process)
		prefetch.Object(&j.processes[j.next[i]])
	}
	for i, id := range j.next {
		p := &j.processes[id]
		if j.arrived.Add(id) {
			p.first, p.events = int32(i), 0
		} else {
			j.next[p.last] = int32(i)
		}
		p.last, p.events, j.fed = int32(i), p.events+offers[i].Frame.Count, true
		prefetch.Slice(p.seats)
	}
	chunks := j.arrived.Chunks(nil)
	j.pool.Each(len(chunks), func(worker, task int) { j.addChunk(j.workers[worker], chunks[task], offers) })
	for _, chunk := range chunks {
		for id := range j.arrived.In(chunk) {
			j.moved(id)
			for _, s := range j.processes[id].seats {
				s.rule.budget.earn(eventEarns * int64(j.processes[id].events))
			}
		}
		j.arrived[chunk] = 0
	}
	for _, w := range j.workers {
		for _, two := range w.heard {
			j.circles.Join(two[0], two[1])
		}
		w.heard = nil
	}
	j.applyMoves()
}

func (j *Judge) addChunk(w *worker, chunk int32, offers []Offer) {
	w.ids = slices.AppendSeq(w.ids[:0], j.arrived.In(chunk))
	for _, id := range w.ids {
		prefetch.Object(&j.processes[id])
	}
	for _, id := range w.ids {
		prefetch.Object(&offers[j.processes[id].first])
	}
	prefetch.Pipeline(len(w.ids), column.Depths, 1, func(n, depth int) {
		p := &j.processes[w.ids[n]]
		p.track.PrefetchAdd(offers[p.first].Frame, depth)
	}, func(n int) {
		id := w.ids[n]
		p := &j.processes[id]
		for i := p.first; ; i = j.next[i] {
			known := len(p.track.Senders())
			w.take(id, p, &offers[i])
			w.noteSenders(&j.circles, p.track, &offers[i], known)
			if i == p.last {
				break
			}
		}
		j.watermarks[id], j.changes[id] = p.track.Watermark(), p.track.Changed()
	})
}

func (w *worker) take(id int32, p *process, o *Offer) {
	begun := p.track.Begin < column.Dusk
	switch follows := p.track.Follows(o.Frame); {
	case follows && o.Frame.Key && o.SkipTo != 0 && o.SkipTo > p.track.Watermark():
		o.Err = p.track.Skip(o.Frame, o.SkipTo, w.Reader)
	case follows && o.Since == 0 || o.Memo == nil:
		o.Err = p.track.Take(o.Frame, o.Turn, w.Reader)
	default:
		o.Err = p.track.Join(o.Frame, o.Memo, o.Since, o.Anew, w.Reader)
	}
	if o.Err == nil {
		o.Head, o.Watermark, o.Last = p.track.Began(o.Frame), p.track.Watermark(), p.track.Ended()
		if o.Archived && o.Head != nil {
			p.track.Archived()
		}
		if !begun {
			w.moves = append(w.moves, move{process: id, label: p.track.Begin, returns: true})
		}
		w.noteMoves(id, p, o)
	}
}

// noteSenders lists the strangers of whom a frame has stamps. Its track's newest page had so many senders before it.
func (w *worker) noteSenders(circles *cause.Circles, t *column.Track, o *Offer, known int) {
	if o.Err != nil {
		return
	}
	if o.Head != nil {
		known = 0
	}
	for _, s := range t.Senders()[known:] {
		if !circles.Together(t.Name, s.Process) {
			w.heard = append(w.heard, [2]string{t.Name, s.Process})
		}
	}
}

// noteMoves lists the return and the leaving that a frame has brought.
func (w *worker) noteMoves(id int32, p *process, o *Offer) {
	if p.left < column.Dusk {
		back := max(p.left, min(cmp.Or(o.Since, column.Dusk), p.track.Resumed()))
		p.away, p.left = append(p.away, event.Range{Lo: p.left, Hi: back}), column.Dusk
		w.moves = append(w.moves, move{process: id, label: back, returns: true})
	}
	if p.track.Ended() {
		p.left = p.track.Watermark()
		// A file's measured events say only by their age that they are a history.
		m := &o.Frame.Measured
		w.moves = append(w.moves, move{process: id, label: p.left, history: m.History || m.Arrived-p.left > int64(timeline.Patience)})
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
			j.noteEnd(m.process, m.history)
		}
	}
}
