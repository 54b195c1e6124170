package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// Both hold channel 1 at readings 1000 to 1100. Then b's clock is put right by
// a step of 200 ms, so they did not overlap. All arrives at once.
func TestAStepForwardDoesNotVouchForTheClockBeforeIt(t *testing.T) {
	t.Parallel()
	for _, perFrame := range []int{1, 2, 3, 6} {
		for _, exported := range []bool{false, true} {
			r := newRig(t, clash)
			frames := r.framesAroundAStep(perFrame)
			if exported {
				frames = exportedOneByOne(t, frames)
			}
			for _, f := range frames {
				r.offer(f.Frame)
			}
			r.finish()
			if got := r.certainties(); !slices.Equal(got, []bool{false}) {
				t.Errorf("%d to a frame, exported %v: proven is %v, want one that is not", perFrame, exported, got)
			}
		}
	}
}

func (r *rig) framesAroundAStep(perFrame int) []jsonl.Frame {
	r.Helper()
	var framer jsonl.Framer
	for i, name := range []string{"a", "b"} {
		for n, at := range []int64{0, 1000, 1100, 1500, 2000, 3000} {
			channel := int64(2 + i)
			if at == 1000 {
				channel = 1
			}
			ev := r.draft(name, at, ch(channel), arrived(3001))
			if name == "b" && at == 1500 {
				ev.Step = 200 * ms
			}
			if err := framer.Add(ev, 0); err != nil {
				r.Fatal(err)
			}
			if (n+1)%perFrame == 0 {
				framer.Cut(name)
			}
		}
	}
	return framer.Flush()
}

func exportedOneByOne(t *testing.T, frames []jsonl.Frame) (singles []jsonl.Frame) {
	t.Helper()
	var d event.Decoder
	for _, f := range frames {
		for d.Open(&f.Frame); d.Next(); {
			var framer jsonl.Framer
			ev := d.Event()
			ev.Measured.Sequel = d.Sequel()
			if err := framer.Add(&ev, 0); err != nil {
				t.Fatal(err)
			}
			singles = append(singles, framer.Flush()...)
		}
	}
	return singles
}
