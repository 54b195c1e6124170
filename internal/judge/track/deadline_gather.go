package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/model/event"
)

// frameDeadlines is what a frame that was just saved gives to others.
type frameDeadlines struct {
	// farDragged says that it may give any, and gathered that GatherDeadlines has filled in deadlines.
	farDragged, gathered bool
	// overtakes says that by, its first event's deadline, is news for the event before.
	overtakes bool
	by        int64
	deadlines []Deadline
}

// GatherDeadlines does the part of followDeadlines that several workers can share, for the frames that AddKnown has saved.
// Among prompt senders that is most of it. The frames must be in History.
func (s *Store) GatherDeadlines(offers []Offer, workers *workerpool.Pool) {
	const framesAtOnce = 16
	for len(offers) > 0 && !offers[0].farDragged {
		offers = offers[1:]
	}
	if len(offers) == 0 {
		return
	}
	workers.Each((len(offers)+framesAtOnce-1)/framesAtOnce, func(_, part int) {
		var q deadlineQueue
		// A failure of History is kept.
		_ = s.Guard(func() {
			for i := part * framesAtOnce; i < min((part+1)*framesAtOnce, len(offers)); i++ {
				if o, from := &offers[i], len(q.queued); o.farDragged {
					q.gatherFrame(o)
					o.gathered, o.deadlines = true, q.queued[from:]
					s.dropNeedless(o)
				}
			}
		})
	})
}

// dropNeedless drops the waiting deadlines that a frame shows to be no news. Only a process's newest does, so that no two workers share a list.
func (s *Store) dropNeedless(o *Offer) {
	l := s.deadlines.of[o.Frame.Stream]
	if l == nil || o.Pos+uint64(o.Frame.Count) != o.Track.count {
		return
	}
	n := 0
	for n < len(l.waiting) && !s.Heeds(l.waiting[n]) {
		n++
	}
	l.waiting = slices.Delete(l.waiting, 0, n)
}

// deadlineQueue turns receipts into deadlines: one for each sender of those that share a chunk and a deadline.
type deadlineQueue struct {
	queued []Deadline
	chunk  *Chunk
	by     int64
	// newest is indexed by the chunk's peers.
	newest []receipt
}

// receipt is a stamp, and the index of the event that received it.
type receipt struct {
	link  event.Link
	index int
}

func (q *deadlineQueue) gatherFrame(o *Offer) {
	e := o.Track.At(o.Pos + uint64(o.Frame.Count) - 1)
	for o.by = e.ownDeadline(); e.OK() && e.Pos() >= o.Pos; e = e.Prev() {
		o.by = min(o.by, e.ownDeadline())
		q.gather(e, o.by)
	}
	q.flush()
	o.overtakes = e.OK() && o.Frame.Seq > 1 && e.Chunk.incarnation == o.Frame.Incarnation && e.ownDeadline() > o.by
}

func (q *deadlineQueue) gather(e At, by int64) {
	table := &e.Chunk.table
	if e.Chunk != q.chunk || by != q.by {
		q.flush()
		q.chunk, q.by, q.newest = e.Chunk, by, append(q.newest, make([]receipt, len(table.Peers))...)
	}
	for l := range table.LinksOf(e.Index) {
		if l.Seq > q.newest[l.Peer].link.Seq {
			q.newest[l.Peer] = receipt{l, e.Index}
		}
	}
}

// flush queues those that may be news.
func (q *deadlineQueue) flush() {
	for _, r := range q.newest {
		if r.link.Seq == 0 {
			continue
		}
		sent := q.chunk.table.Stamp(r.link)
		if e := q.chunk.sender(r.link).named(sent); e.OK() && !e.heeds(q.by) {
			continue
		}
		if p := &q.chunk.Points[r.index]; !sent.Full {
			sent.Time, sent.HLC = p.Time, p.HLC
		}
		if sent.HLC.L-farAhead > q.by {
			q.queued = append(q.queued, deadlineOf(sent, q.by))
		}
	}
	q.chunk, q.newest = nil, q.newest[:0]
}
