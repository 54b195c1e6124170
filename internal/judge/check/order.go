package check

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
)

const (
	// disorder is how far a file may go back in time and still be judged as it is read.
	disorder = int64(time.Second)
	// batchEvents is about as many as a block of text holds.
	batchEvents = 1 << 15
)

// batch is some frames. Those yet to come begin at toCome or later, and may be far behind these unless it is noneBehind.
type batch struct {
	frames []frame
	toCome int64
	// fall is the most that a clock goes back in the sorted frames that have neither bounds nor an arrival.
	fall int64
}

const noneBehind = math.MaxInt64

// inTimeOrder passes blocks on while they move forward in time. Once one goes back,
// as when files of single processes were joined, it sorts the rest on disk. The verdicts
// are the same, but the detector need not read all history again for each process.
// With readAhead it sorts any trace of several blocks, so that the first batch knows the fall of all.
func inTimeOrder(blocks iter.Seq2[[]frame, error], readAhead bool) iter.Seq2[batch, error] {
	return func(yield func(batch, error) bool) {
		s := newSorter()
		defer s.store.close()
		// The first block is held until the second shows whether it must be sorted too.
		var held []frame
		front, first := int64(0), true
		for frames, err := range blocks {
			if len(s.pieces) > 0 || readAhead && !first || slices.ContainsFunc(frames, func(f frame) bool { return f.time < front-disorder }) {
				if err := cmp.Or(err, s.put(held), s.put(frames)); err != nil {
					// A mistake in the first block comes first.
					yield(batch{held, noneBehind, 0}, err)
					return
				}
				held = nil
				continue
			}
			for i := range frames {
				front = max(front, frames[i].end)
			}
			if first && err == nil {
				held, first = slices.Clone(frames), false
				continue
			}
			if held != nil && !yield(batch{held, noneBehind, 0}, nil) || !yield(batch{frames, noneBehind, 0}, err) {
				return
			}
			held = nil
		}
		if held == nil || yield(batch{held, noneBehind, 0}, nil) {
			s.drain(yield)
		}
	}
}

// sorter orders frames by time, and keeps the order of each process's own.
type sorter struct {
	store  scratch
	pieces []piece
	// latest holds the time of each process's newest piece.
	latest map[string]int64
	// highest holds the greatest reading with which each process has ended a frame that counts for fall.
	highest map[string]int64
	fall    int64
}

func newSorter() *sorter { return &sorter{latest: map[string]int64{}, highest: map[string]int64{}} }

// piece is some consecutive frames of one process.
type piece struct {
	time int64
	place
}

func (s *sorter) put(block []frame) error {
	frames := sortedByProcess(block)
	var b []byte
	for len(frames) > 0 {
		first := frames[0]
		b = varint.AppendBytes(b[:0], first.Process)
		for events := 0; len(frames) > 0 && frames[0].Process == first.Process && events < event.KeyEvents; frames = frames[1:] {
			s.noteFall(frames[0])
			events += frames[0].Count
			b = appendLined(b, frames[0])
		}
		at, err := s.store.put(b)
		if err != nil {
			return err
		}
		s.latest[first.Process] = max(s.latest[first.Process], first.time)
		s.pieces = append(s.pieces, piece{s.latest[first.Process], at})
	}
	return nil
}

// sortedByProcess sorts without moving the frames, which are large.
func sortedByProcess(frames []frame) []*frame {
	type named struct {
		process string
		index   int
	}
	order := make([]named, len(frames))
	for i := range frames {
		order[i] = named{frames[i].Process, i}
	}
	slices.SortFunc(order, func(a, b named) int { return cmp.Or(strings.Compare(a.process, b.process), a.index-b.index) })
	sorted := make([]*frame, len(frames))
	for i := range order {
		sorted[i] = &frames[order[i].index]
	}
	return sorted
}

func (s *sorter) noteFall(f *frame) {
	if !f.timed() {
		s.fall = max(s.fall, f.Fall, s.highest[f.Process]-min(f.time, f.end))
		s.highest[f.Process] = max(s.highest[f.Process], f.end)
	}
}

func (s *sorter) drain(yield func(batch, error) bool) {
	slices.SortStableFunc(s.pieces, func(a, b piece) int { return cmp.Compare(a.time, b.time) })
	var frames []frame
	events, size := 0, 0
	for i, p := range s.pieces {
		b, err := s.store.get(p.place)
		if err != nil {
			yield(batch{}, err)
			return
		}
		r := varint.NewReader(b)
		for process := string(r.Bytes()); r.Len() > 0; events += frames[len(frames)-1].Count {
			frames = append(frames, readLined(&r, process))
		}
		if size += len(b); events >= batchEvents || size >= blockBytes || i == len(s.pieces)-1 {
			toCome := int64(noneBehind)
			if i+1 < len(s.pieces) {
				toCome = s.pieces[i+1].time
			}
			if !yield(batch{frames, toCome, s.fall}, nil) {
				return
			}
			frames, events, size = frames[:0], 0, 0
		}
	}
}

func appendLined(b []byte, f *frame) []byte {
	dated, offsets := int64(varint.Bit(f.dated, 1)), int64(varint.Bit(f.offsets, 1))
	b = varint.AppendInts(past.AppendFrame(b, &f.Frame.Frame), f.time, dated, f.Left, f.Contested.Lo, f.Contested.Hi, offsets)
	var doubt []byte
	if f.Doubt != nil {
		doubt = f.Doubt.AppendJSON(nil)
	}
	b = varint.AppendBytes(b, doubt)
	previous := 0
	for _, line := range f.Lines {
		b, previous = varint.AppendUints(b, uint64(line-previous)), line
	}
	return b
}

func readLined(r *varint.Reader, process string) frame {
	f := frame{Frame: jsonl.Frame{Frame: past.ReadFrame(r, process)}, start: start{r.Int(), r.Int() != 0}}
	f.Standing, f.offsets = event.Standing{Left: r.Int(), Contested: event.Range{Lo: r.Int(), Hi: r.Int()}}, r.Int() != 0
	if doubt := r.Bytes(); len(doubt) > 0 {
		var err error
		if f.Doubt, _, err = event.ReadDoubt(doubt); err != nil {
			r.Fail()
		}
	}
	f.Lines = make([]int, f.Count)
	line := 0
	for i := range f.Lines {
		line += int(r.Uint())
		f.Lines[i] = line
	}
	return f
}
