package past

import (
	"container/heap"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Selection asks for the events of a period.
type Selection struct {
	Period
	// Processes holds names and patterns. None means all.
	Processes []string
	// Bracketed adds each process's nearest event on either side, however far off.
	Bracketed bool
}

// Excerpt is the selected events of one process. A position counts its events from 0, alike on every replica.
type Excerpt struct {
	Process string
	// It is those from position First up to End, of which the first is from about Time.
	First, End uint64
	Time       int64
	Marks      []Mark
	// Opener may hold the event that set the state in force at First, if that event has expired.
	Opener *event.Frame
}

// Annotate gives the event at a position the standing of its marks.
func (x *Excerpt) Annotate(ev *event.Event, pos uint64) {
	for _, m := range x.Marks {
		if pos == max(m.First, x.First) && pos <= m.Last {
			ev.Include(m.Standing)
		}
	}
}

// Mark is a standing that an export of a process's events must show, if it has any from position First to Last.
type Mark struct {
	First, Last uint64
	event.Standing
}

// Plan is what a Selection comes to.
type Plan struct {
	Excerpts []Excerpt
	Holes    Holes
}

// Include adds another plan.
func (p *Plan) Include(o Plan) {
	p.Excerpts = append(p.Excerpts, o.Excerpts...)
	p.Holes.Include(o.Holes)
}

// Events counts them.
func (p *Plan) Events() (n uint64) {
	for _, x := range p.Excerpts {
		n += x.End - x.First
	}
	return n
}

// Ask is a request for the chunks that hold some consecutive events.
type Ask struct {
	Process string
	// The first is the one with that Incarnation and Seq, if Seq is set, and otherwise the one at Pos.
	Pos, Incarnation, Seq uint64
	Events                uint64
}

// MostAsks is how many one request may have.
const MostAsks = 1024

// Chunk is a run of frames that decodes on its own.
type Chunk struct {
	// Its events are those from position Pos up to End. After is the time of the one before, or Earliest.
	Pos, End uint64
	After    int64
	Frames   []event.Frame
}

// Size is about the memory that it takes.
func (c *Chunk) Size() (bytes int) {
	const frameBytes = 256
	for i := range c.Frames {
		bytes += frameBytes + len(c.Frames[i].Body)
	}
	return bytes
}

// Events passes to yield the chunk's events at positions from pos up to end.
// Each is valid during the call, and has its own sequel, so that they can be cut anywhere.
func (c *Chunk) Events(d *event.Decoder, pos, end uint64, yield func(*event.Event) error) error {
	var ev event.Event
	at := c.Pos
	for i := range c.Frames {
		for d.Open(&c.Frames[i]); at < end && d.Next(); at++ {
			if at < pos {
				continue
			}
			ev = d.Event()
			ev.Measured.Sequel = d.Sequel()
			if err := yield(&ev); err != nil {
				return err
			}
		}
		if at >= end || d.Err() != nil {
			break
		}
	}
	return d.Err()
}

// Source is a cluster's saved events.
type Source interface {
	Plan(ctx context.Context, s Selection) (Plan, error)
	// Chunks answers each ask, with fewer events, or none but for the first, if the answer grows large. If an
	// event that is named by Seq is not kept, a chunk without frames says how many are not from there on.
	Chunks(ctx context.Context, asks []Ask) ([][]Chunk, error)
}

// Piece is a chunk of an excerpt, which it may overrun at either end.
type Piece struct {
	Chunk
	Of *Excerpt
}

const (
	// A batch has about batchEvents, of the processes that are within abreast of the one furthest behind.
	batchEvents = 1 << 16
	abreast     = int64(time.Second / 2)
	// fetches is how many batches may be on their way.
	fetches = 4
)

// Read yields a plan's events in batches, roughly in the order of time. The batches depend only on the events.
func (p *Plan) Read(ctx context.Context, from Source) iter.Seq2[[]Piece, error] {
	return func(yield func([]Piece, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var idle cursors
		for i := range p.Excerpts {
			if x := &p.Excerpts[i]; x.First < x.End {
				heap.Push(&idle, &cursor{of: x, pos: x.First, time: x.Time, size: event.KeyEvents})
			}
		}
		var underWay []*fetch
		for left := len(idle); left > 0; underWay = underWay[1:] {
			for len(underWay) < fetches && len(idle) > 0 && (len(underWay) == 0 || idle[0].time-underWay[0].time <= abreast) {
				underWay = append(underWay, idle.fetch(ctx, from, uint64(max(batchEvents/left, 1))))
			}
			f := underWay[0]
			pieces, err := f.await()
			for _, c := range f.cursors {
				if c.pos < c.of.End {
					heap.Push(&idle, c)
				} else {
					left--
				}
			}
			if !yield(pieces, err) || err != nil {
				return
			}
		}
	}
}

// cursor is how far an excerpt has been read, and how many events its last chunk had.
type cursor struct {
	of        *Excerpt
	pos, size uint64
	time      int64
}

// cursors is a heap, with the earliest on top.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].time < h[j].time }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// fetch is one request, whose earliest cursor stood at time.
type fetch struct {
	cursors []*cursor
	time    int64
	done    chan struct{}
	chunks  [][]Chunk
	err     error
}

// fetch takes the earliest cursors, and asks for so many events of each.
func (h *cursors) fetch(ctx context.Context, from Source, each uint64) *fetch {
	f := &fetch{time: (*h)[0].time, done: make(chan struct{})}
	var asks []Ask
	for events := uint64(0); len(*h) > 0 && events < batchEvents && len(asks) < MostAsks && (*h)[0].time-f.time <= abreast; {
		c := heap.Pop(h).(*cursor)
		ask := Ask{Process: c.of.Process, Pos: c.pos, Events: min(each, c.of.End-c.pos)}
		f.cursors, asks, events = append(f.cursors, c), append(asks, ask), events+max(ask.Events, c.size)
	}
	go func() {
		defer close(f.done)
		f.chunks, f.err = from.Chunks(ctx, asks)
	}()
	return f
}

// await moves the cursors past what has come.
func (f *fetch) await() (pieces []Piece, _ error) {
	<-f.done
	if f.err != nil {
		return nil, f.err
	}
	for i, chunks := range f.chunks {
		for _, chunk := range chunks {
			c := f.cursors[i]
			c.pos, c.size, c.time = chunk.End, chunk.End-chunk.Pos, max(c.time, chunk.After)
			pieces = append(pieces, Piece{chunk, c.of})
		}
	}
	if len(pieces) == 0 {
		return nil, errors.New("the cluster no longer has the events that it listed")
	}
	return pieces, nil
}
