package check

import (
	"context"
	"errors"
	"io"
	"iter"
	"runtime"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// blockBytes is how much text one goroutine parses at a time. It gives each of
// some hundreds of interleaved processes a frame of some dozens of events.
var blockBytes = 8 << 20

// frame is a frame with the time of its first event, and the standing after its last.
type frame struct {
	jsonl.Frame
	start
	// end is the time of its last event, and lead at least the most by which one of its stamps is ahead of its event.
	end, lead int64
	event.Standing
}

// start is an event's time, and whether it was written as a date.
type start struct {
	time  int64
	dated bool
}

// framer makes frames of the events of some lines.
type framer struct {
	events jsonl.Framer
	// numbers and times hold each event's line in the file, and its time.
	numbers   []int
	times     []start
	standings map[int]event.Standing
	// leads has that of each process whose stamps have any.
	leads map[string]int64
}

func (f *framer) add(ev *event.Event, line int, dated bool) error {
	if ev.Doubt != nil {
		// It is of the time before the event, which must then begin a frame.
		f.events.Cut(ev.Process)
		if ev.Doubt.HasOffset && !ev.HasOffset {
			ev.HasOffset, ev.Offset = true, ev.Doubt.Offset()
		}
	}
	if err := f.events.Add(ev, line); err != nil {
		return err
	}
	if ev.Standing != (event.Standing{}) {
		if f.standings == nil {
			f.standings = map[int]event.Standing{}
		}
		f.standings[line] = ev.Standing
		f.events.Cut(ev.Process)
	}
	for i := range ev.Received {
		if lead := ev.Received[i].Time - ev.Time; lead > 0 {
			if f.leads == nil {
				f.leads = map[string]int64{}
			}
			f.leads[ev.Process] = max(f.leads[ev.Process], lead)
		}
	}
	f.numbers, f.times = append(f.numbers, line), append(f.times, start{ev.Time, dated})
	return nil
}

// flush appends the frames, and begins anew.
func (f *framer) flush(frames []frame) []frame {
	for _, made := range f.events.Flush() {
		first, _ := slices.BinarySearch(f.numbers, made.Lines[0])
		last, _ := slices.BinarySearch(f.numbers, made.Lines[made.Count-1])
		frames = append(frames, frame{Frame: made, start: f.times[first], end: f.times[last].time, lead: f.leads[made.Process], Standing: f.standings[f.numbers[last]]})
	}
	*f = framer{numbers: f.numbers[:0], times: f.times[:0]}
	return frames
}

// block is a run of lines on its way to being frames.
type block struct {
	room   []byte
	lines  *jsonl.Reader
	framer framer

	// parsed is signalled once frames and err are set. The frames are those of
	// the lines before the error.
	parsed chan struct{}
	frames []frame
	err    error
}

func (b *block) parse() {
	var ev event.Event
	for b.err = b.lines.Next(&ev); b.err == nil; b.err = b.lines.Next(&ev) {
		if b.err = b.framer.add(&ev, b.lines.Line(), b.lines.Dated()); b.err != nil {
			break
		}
	}
	if errors.Is(b.err, io.EOF) {
		b.err = nil
	}
	b.frames = b.framer.flush(b.frames[:0])
	b.parsed <- struct{}{}
}

// usefulCores is limited by the one goroutine that adds the frames to the history.
func usefulCores() int { return min(runtime.GOMAXPROCS(0), 8) }

// blocks parses a trace on several cores, and yields its frames in order, a
// block at a time.
func blocks(ctx context.Context, trace io.Reader) iter.Seq2[[]frame, error] {
	return func(yield func([]frame, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		inFlight := usefulCores() + 1
		free, ordered := make(chan *block, inFlight), make(chan *block, inFlight)
		for range inFlight {
			free <- &block{parsed: make(chan struct{}, 1)}
		}
		go split(ctx, jsonl.NewReader(trace), free, ordered)
		for {
			select {
			case b, more := <-ordered:
				if !more {
					return
				}
				if <-b.parsed; !yield(b.frames, b.err) {
					return
				}
				free <- b
			case <-ctx.Done():
				yield(nil, ctx.Err())
				return
			}
		}
	}
}

func split(ctx context.Context, r *jsonl.Reader, free <-chan *block, ordered chan<- *block) {
	for more := true; more; {
		select {
		case b := <-free:
			b.room = slices.Grow(b.room, blockBytes)
			b.lines, more = r.Split(b.room[:blockBytes])
			go b.parse()
			ordered <- b
		case <-ctx.Done():
			return
		}
	}
	close(ordered)
}
