package check

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// rejoined undoes the cuts that the ends of blocks make in arrivals. The detector weighs a clock
// once for each frame, so it must get the frames that a single block would give.
func rejoined(blocks iter.Seq2[[]frame, error]) iter.Seq2[[]frame, error] {
	return func(yield func([]frame, error) bool) {
		j := joiner{open: map[string]*arrival{}}
		var parseErr error
		for frames, err := range blocks {
			// Each block waits for the next, so that the last can take the open arrivals along.
			if j.block > 0 && !yield(j.whole, nil) {
				return
			}
			j.whole, j.block, parseErr = j.whole[:0], j.block+1, err
			for i := range frames {
				j.add(&frames[i])
			}
			if err != nil || j.err != nil {
				break
			}
		}
		j.closeAll()
		yield(j.whole, cmp.Or(j.err, parseErr))
	}
}

// joiner holds each process's newest arrival until its next frame shows whether that goes on.
type joiner struct {
	open  map[string]*arrival
	whole []frame
	block int
	err   error
}

// arrival is consecutive frames of one stream with one measurement.
type arrival struct {
	frames []frame
	// firstBlock and lastBlock number the blocks that they are from.
	firstBlock, lastBlock int
}

func (a *arrival) goesOnIn(f *frame) bool {
	last := &a.frames[len(a.frames)-1]
	return f.Stream == last.Stream && f.Seq == last.Seq+uint64(last.Count) && f.Measured.WithoutSequel() == last.Measured.WithoutSequel()
}

func (j *joiner) add(f *frame) {
	a := j.open[f.Process]
	if a != nil && a.goesOnIn(f) {
		a.frames, a.lastBlock = append(a.frames, *f), j.block
		return
	}
	if a != nil {
		j.close(a)
	}
	if !f.timed() {
		// Its ends say nothing of its clock.
		j.whole = append(j.whole, *f)
		return
	}
	j.open[f.Process] = &arrival{[]frame{*f}, j.block, j.block}
}

func (j *joiner) closeAll() {
	byLine := func(a, b *arrival) int { return a.frames[0].Lines[0] - b.frames[0].Lines[0] }
	for _, a := range slices.SortedFunc(maps.Values(j.open), byLine) {
		j.close(a)
	}
}

func (j *joiner) close(a *arrival) {
	delete(j.open, a.frames[0].Process)
	if a.firstBlock == a.lastBlock {
		j.whole = append(j.whole, a.frames...)
		return
	}
	frames, err := reframe(a.frames)
	j.whole, j.err = append(j.whole, frames...), cmp.Or(j.err, err)
}

// reframe also returns, with an error, the frames of the events before it.
func reframe(pieces []frame) (frames []frame, err error) {
	var f framer
	var d event.Decoder
	for i := range pieces {
		p := &pieces[i]
		for d.Open(&p.Frame.Frame); err == nil && d.Next(); {
			ev, index := d.Event(), int(d.Head.Seq-p.Seq)
			if index == p.Count-1 {
				ev.Standing = p.Standing
			}
			err = f.add(&ev, p.Lines[index], p.dated)
		}
		err = cmp.Or(err, d.Err())
	}
	return f.flush(nil), err
}
