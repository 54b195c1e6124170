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
// some hundreds of interleaved processes a frame of a useful length.
const blockBytes = 4 << 20

// frame is a frame with the time of its first event.
type frame struct {
	jsonl.Frame
	time int64
}

// block is a run of lines on its way to being frames.
type block struct {
	text []byte
	// ends and numbers hold each line's end in text, and its number in the file.
	ends, numbers []int
	// times holds the time of each line's event.
	times []int64

	// parsed is signalled once frames and err are set. The frames are those of
	// the lines before the error.
	parsed chan struct{}
	frames []frame
	err    error
}

// fill reads lines until the block is full, and reports whether more may follow.
func (b *block) fill(r *jsonl.Reader) bool {
	b.text, b.ends, b.numbers = b.text[:0], b.ends[:0], b.numbers[:0]
	for len(b.text) < blockBytes {
		line, err := r.Bytes()
		if err != nil {
			if !errors.Is(err, io.EOF) {
				b.err = err
			}
			return false
		}
		b.text = append(b.text, line...)
		b.ends, b.numbers = append(b.ends, len(b.text)), append(b.numbers, r.Line())
	}
	return true
}

func (b *block) parse() {
	var framer jsonl.Framer
	var ev event.Event
	start := 0
	b.times = b.times[:0]
	for i, end := range b.ends {
		if err := jsonl.ParseEvent(b.text[start:end], &ev); err != nil {
			b.err = &jsonl.LineError{Line: b.numbers[i], Err: err}
			break
		}
		if err := framer.Add(&ev, b.numbers[i]); err != nil {
			b.err = err
			break
		}
		start, b.times = end, append(b.times, ev.Time)
	}
	b.frames = b.frames[:0]
	for _, f := range framer.Flush() {
		i, _ := slices.BinarySearch(b.numbers, f.Lines[0])
		b.frames = append(b.frames, frame{f, b.times[i]})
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
			more = b.fill(r)
			go b.parse()
			ordered <- b
		case <-ctx.Done():
			return
		}
	}
	close(ordered)
}
