package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/topology"
	"github.com/skewmon/skewmon/internal/track"
	"github.com/skewmon/skewmon/internal/verdict"
)

func TestPairsThatAreBehindGoOnOldestFirst(t *testing.T) {
	const pairs, apart = 24, 300
	var edges [][2]string
	for i := range pairs {
		edges = append(edges, [2]string{fmt.Sprint("late-", i), fmt.Sprint("prompt-", i)})
	}
	f := field{graph: topology.FromEdges(edges), channels: 8, flush: 10 * ms}
	batches, _ := f.frames((pairs + 3) * apart * ms)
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
	var offers []track.Offer
	for i := range held {
		offers = append(offers, track.Offer{Frame: &held[i]})
	}
	late.AddAll(offers, func(i int) { late.history.Record(held[i], offers[i].Result) })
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
	if moved := step(); len(moved) == 0 || len(moved) > pairs/2 || moved[len(moved)-1] != len(moved)-1 {
		t.Fatalf("pairs %v went on first", moved)
	}
	late.settle()
	if got, want := violationsOf(late), violationsOf(prompt); !slices.Equal(got, want) || len(want) < 1000 {
		t.Fatalf("found %d violations late, and %d promptly", len(got), len(want))
	}
}

func TestABacklogIsPublishedInShortSpans(t *testing.T) {
	f := field{graph: topology.Ring(20), channels: 1 << 14, flush: 50 * ms, everyPair: true, rate: func(int) float64 { return 1 }}
	batches, _ := f.frames(4400 * ms)
	r := newRig(t, f.rules())
	r.play(batches[:2100])
	for _, frame := range slices.Concat(batches[2100:]...) {
		r.offer(frame)
	}
	r.pass(1100 * time.Millisecond)
	for _, v := range r.verdicts {
		if v.To-v.From > 1000*ms {
			t.Fatalf("%v has a span of %d ms", v.Processes, (v.To-v.From)/ms)
		}
	}
	if pairs := 20 * 19 / 2; len(r.verdicts) < 4*pairs {
		t.Fatalf("only %d verdicts", len(r.verdicts))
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
