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
var blockBytes = 16 << 20

// frame is a frame with the time of its first event, and the standing after its last.
type frame struct {
	jsonl.Frame
	start
	event.Standing
	// end is the time of its last event, until it is sorted.
	end int64
}

// start is an event's time, and whether it was written as a date.
type start struct {
	time  int64
	dated bool
}

// block is a run of lines on its way to being frames.
type block struct {
	room  []byte
	lines *jsonl.Reader
	// numbers and times hold each event's line in the file, and its time.
	numbers []int
	times   []start

	// parsed is signalled once frames and err are set. The frames are those of
	// the lines before the error.
	parsed chan struct{}
	frames []frame
	err    error
}

func (b *block) parse() {
	var framer jsonl.Framer
	var ev event.Event
	standings := map[int]event.Standing{}
	b.numbers, b.times = b.numbers[:0], b.times[:0]
	for b.err = b.lines.Next(&ev); b.err == nil; b.err = b.lines.Next(&ev) {
		if b.err = framer.Add(&ev, b.lines.Line()); b.err != nil {
			break
		}
		if ev.Standing != (event.Standing{}) {
			standings[b.lines.Line()] = ev.Standing
			framer.Cut(ev.Process)
		}
		b.numbers, b.times = append(b.numbers, b.lines.Line()), append(b.times, start{ev.Time, b.lines.Dated()})
	}
	if errors.Is(b.err, io.EOF) {
		b.err = nil
	}
	b.frames = b.frames[:0]
	for _, f := range framer.Flush() {
		i, _ := slices.BinarySearch(b.numbers, f.Lines[0])
		last, _ := slices.BinarySearch(b.numbers, f.Lines[f.Count-1])
		b.frames = append(b.frames, frame{f, b.times[i], standings[b.numbers[last]], b.times[last].time})
	}
	b.parsed <- struct{}{}
}

// usefulCores is limited by the one goroutine that adds the frames to the detector.
func usefulCores() int { return min(runtime.GOMAXPROCS(0), 8) }

// blocks parses a trace on several cores, and yields its frames in order, a
// block at a time. The blocks depend only on the text, and so do the verdicts.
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
