package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// estimated gives bounds of 2 ms either way on a reference, and an estimate in microseconds.
// References differ by an hour each.
func estimated(ref uint64, offset int64) func(*event.Event) {
	return func(ev *event.Event) {
		m, base := &ev.Measured, int64(ref)*int64(time.Hour)
		*m = event.Measurement{N: 1, Acked: ev.Seq - 1, Wall: base, Estimated: true, Estimate: base + offset*1000}
		m.Bounds[0] = event.Bound{Ref: ref, Range: event.Range{Lo: base - 2*ms, Hi: base + 2*ms}}
	}
}

// By their readings, a holds a channel from 10 to 20 ms, and b from 21 to 30.
func TestAViolationCarriesItsEstimatedOverlap(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	nothing := func(*event.Event) {}
	for name, c := range map[string]struct {
		a, b func(*event.Event)
		want string
	}{
		"a gap":                     {estimated(1, 300), estimated(1, 0), "-1.3ms"},
		"an overlap":                {estimated(1, -700), estimated(1, 500), "200µs"},
		"touching":                  {estimated(1, -500), estimated(1, 500), "0s"},
		"on two references":         {estimated(1, -700), estimated(2, 500), "200µs"},
		"held within the bounds":    {estimated(1, -9000), estimated(1, 0), "1ms"},
		"the middle of bounds":      {measured(-1500, 500), measured(0, 1500), "250µs"},
		"the middle of offsets":     {offset(-1500, 500), offset(0, 1500), "250µs"},
		"bounds too wide to tell":   {measured(-9000, 500), measured(0, 1500), "none"},
		"one clock with no bounds":  {estimated(1, -700), nothing, "none"},
		"bounds against an offset":  {estimated(1, -700), offset(0, 1500), "none"},
		"two clocks with no bounds": {nothing, nothing, "none"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clash)
			r.send("a", 0, ch(1), c.a)
			r.send("b", 0, ch(2), c.b)
			r.send("a", 10, ch(7), c.a)
			// The state outlasts its chunk, so its start is read from a memo.
			for range event.KeyFrames {
				r.send("a", 11, c.a)
			}
			r.send("b", 21, ch(7), c.b)
			r.send("b", 30, ch(2), c.b)
			r.send("a", 20, ch(1), c.a)
			r.finish()
			var got []string
			for _, v := range r.verdicts {
				if v.Estimated {
					got = append(got, time.Duration(v.Overlap).String())
				} else if v.Status == verdict.Violated {
					got = append(got, "none")
				}
			}
			if !slices.Equal(got, []string{c.want}) {
				t.Errorf("the overlaps are %v, want %s\n%s", got, c.want, r.transcript())
			}
		})
	}
}

// estimateAll gives the frames estimates: right ones, or ones at an end of their bounds.
func estimateAll(batches [][]event.Frame, right bool) {
	for _, batch := range batches {
		for i := range batch {
			m := &batch[i].Measured
			if m.Estimated, m.Estimate = true, m.Bounds[0].Mid(); !right {
				m.Estimate = []int64{m.Bounds[0].Lo, m.Bounds[0].Hi}[i%2]
			}
		}
	}
}

func TestEstimatesChangeNoVerdict(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(16), channels: 16, talk: 0.3, slack: ms, flush: 10 * ms, wide: "p.ch >= 2"}
	batches, _ := f.frames(200 * ms)
	var transcripts, overlaps []string
	for _, right := range []bool{true, false} {
		estimateAll(batches, right)
		r := newRig(t, f.rules())
		r.play(batches)
		r.finish()
		var all strings.Builder
		for _, v := range r.verdicts {
			fmt.Fprint(&all, v.Overlap, " ")
		}
		transcripts, overlaps = append(transcripts, r.transcript()), append(overlaps, all.String())
	}
	if transcripts[0] != transcripts[1] || overlaps[0] == overlaps[1] {
		t.Errorf("the verdicts are the same: %t, and their overlaps: %t", transcripts[0] == transcripts[1], overlaps[0] == overlaps[1])
	}
}

// The towers' alarms pass the rate of a storm, and their likely ones do not.
func TestUnlikelyViolationsFoldFirstAndHideNoOther(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	f := field{graph: topology.Hexagonal(49), channels: 8, slack: 2 * ms, flush: 10 * ms}
	batches, _ := f.frames(600 * ms)
	estimateAll(batches, true)
	folding, plain := newRig(t, f.rules()), newRig(t, f.rules()+"fold: false\n")
	folding.play(batches[:500])
	folding.restore()
	folding.play(batches[500:])
	plain.play(batches)
	folding.finish()
	plain.finish()
	single, folds := sortStorm(t, folding.verdicts)
	if folded := expectCovered(t, plain.verdicts, single, folds); folded[verdict.Likely] > 0 || folded[verdict.Unlikely] < len(single)/4 {
		t.Errorf("beside %d single violations, these were folded: %v", len(single), folded)
	}
}

func TestAFoldOfUnlikelyViolationsSpansUpToASecond(t *testing.T) {
	t.Parallel()
	if longest := longestFoldByTurns(t, 6); longest != time.Second {
		t.Errorf("the longest fold spans %v", longest)
	}
}

func TestNearMissesDoNotWaitASecondInAFold(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if longest := longestFoldByTurns(t, 1); longest == 0 || longest > 25*time.Millisecond {
		t.Errorf("the longest fold spans %v", longest)
	}
}

// longestFoldByTurns has two towers take one channel by turns, each four times in
// a row. It counts in steps of 25 µs, of which gap lie between two turns.
func longestFoldByTurns(t *testing.T, gap int64) time.Duration {
	t.Helper()
	r := newRig(t, clash)
	const step, perFrame, turn = 25_000, 100, 4
	for i, process := range []string{"a", "b"} {
		var encoder event.Encoder
		ev, idle, busy := event.Event{Stream: event.Stream{Process: process, Incarnation: 1}}, ch(int64(i)), ch(7)
		for at := int64(0); at < 1500*ms; at += step {
			ev.Seq, ev.Time = ev.Seq+1, t0+at
			if idle(&ev); (at/step+int64(i)*(turn+gap))%(2*(turn+gap)) < turn {
				busy(&ev)
			}
			if encoder.Add(&ev); encoder.Len() == perFrame {
				frame := encoder.Cut(nil)
				estimated(1, 0)(&ev)
				frame.Measured, frame.Measured.Acked = ev.Measured, frame.Seq-1
				r.offer(frame)
			}
		}
	}
	r.settle()
	r.finish()
	var longest int64
	for _, v := range r.verdicts {
		if v.Folded {
			longest = max(longest, v.To-v.From)
		}
	}
	return time.Duration(longest)
}

// Only the opening of b's state is saved when the pair is published.
func TestAnOpenStateIsNotUnlikelyForBeingYoung(t *testing.T) {
	r := newRig(t, clash)
	a, b := measured(-1500, 500), measured(0, 1500)
	r.send("b", 0, ch(2), b)
	r.send("a", 10, ch(7), a)
	r.send("a", 20, ch(1), a)
	r.send("b", 21, ch(7), b)
	r.send("a", 30, a)
	i := slices.IndexFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated })
	if i < 0 || !r.verdicts[i].Intervals[1].Open || r.verdicts[i].Likelihood() != verdict.Likely {
		t.Errorf("no likely violation with an open state in\n%s", r.transcript())
	}
}
