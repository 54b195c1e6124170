package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/topology"
	"github.com/skewmon/skewmon/internal/verdict"
)

func TestPairsThatAreBehindGoOnFromBothEnds(t *testing.T) {
	const pairs, apart = 12, 300
	var edges [][2]string
	for i := range pairs {
		edges = append(edges, [2]string{fmt.Sprint("late-", i), fmt.Sprint("prompt-", i)})
	}
	f := field{graph: topology.FromEdges(edges), channels: 8, flush: 10 * ms}
	batches, _ := f.frames((pairs + 2) * apart * ms)
	prompt, late := newRig(t, f.rules()), newRig(t, f.rules())
	prompt.play(batches)
	// Each pair falls behind at its own time, and all their frames then arrive at once.
	var held []event.Frame
	for at, batch := range batches {
		for _, frame := range batch {
			if i := pairOf(frame.Process); frame.Process == edges[i][0] && at > (i+1)*apart {
				held = append(held, frame)
			} else {
				late.offer(frame)
			}
		}
	}
	late.settle()
	for _, frame := range held {
		late.offer(frame)
	}
	step := func() (moved []int) {
		before := len(late.verdicts)
		if _, err := late.Step(); err != nil {
			t.Fatal(err)
		}
		late.restore()
		for _, v := range late.verdicts[before:] {
			moved = append(moved, pairOf(v.Processes[0]))
		}
		return slices.Compact(slices.Sorted(slices.Values(moved)))
	}
	if moved := step(); len(moved) != pairs {
		t.Fatalf("their frames woke pairs %v", moved)
	}
	if moved := step(); !slices.Equal(moved, []int{0, 1, 2, 3, 8, 9, 10, 11}) {
		t.Fatalf("pairs %v went on first", moved)
	}
	late.settle()
	if got, want := violationsOf(late), violationsOf(prompt); !slices.Equal(got, want) || len(want) < 1000 {
		t.Fatalf("found %d violations late, and %d promptly", len(got), len(want))
	}
}

func pairOf(process string) (i int) {
	_, number, _ := strings.Cut(process, "-")
	_, _ = fmt.Sscan(number, &i)
	return i
}

func violationsOf(r *rig) []string {
	r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status != verdict.Violated })
	return slices.Sorted(strings.SplitSeq(r.transcript(), "\n"))
}
