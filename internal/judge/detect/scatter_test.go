package detect_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestEarlyMessagesSlowOnlyThePairsWithTheirSender(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(49).WithHubs(1, 48, 1), channels: 4096, talk: 1, flush: 200 * ms, scatter: 1}
	// The hub talks to all, and is in no pair.
	var edges [][2]string
	for i, a := range f.graph.Names[1:] {
		for _, b := range f.graph.Names[i+2:] {
			edges = append(edges, [2]string{a, b})
		}
	}
	source := field{graph: topology.FromEdges(edges)}.rules()
	right, _ := f.frames(400 * ms)
	f.fast = 20 * ms
	fast, _ := f.frames(400 * ms)
	usual, after := newRig(t, source), newRig(t, source)
	if want, got := stepsToJudge(usual, right), stepsToJudge(after, fast); got > want+1 {
		t.Errorf("it took %d steps, and %d with the hub's clock right", got, want)
	}
	if got, want := violationsOf(after), violationsOf(usual); !slices.Equal(got, want) || len(want) < 5 {
		t.Errorf("found %d violations, and %d with the hub's clock right", len(got), len(want))
	}
}

// A rule that cannot be indexed is judged event by event.
func TestSlabsChangeNoVerdictAmongScatteredClocks(t *testing.T) {
	t.Parallel()
	for _, slack := range []int64{0, 2 * ms} {
		f := field{graph: topology.Hexagonal(25), channels: 64, talk: 0.5, scatter: 10 * ms, slack: slack, flush: 10 * ms}
		batches, _ := f.frames(400 * ms)
		var transcripts []string
		for _, when := range []string{"a.ch == b.ch", "a.ch < b.ch + 1 && b.ch < a.ch + 1"} {
			r := newRig(t, strings.Replace(f.rules(), "a.ch == b.ch", when, 1))
			r.play(batches)
			r.finish()
			slices.SortStableFunc(r.verdicts, func(a, b *verdict.Verdict) int { return cmp.Compare(a.ID, b.ID) })
			transcripts = append(transcripts, r.transcript())
		}
		if transcripts[0] != transcripts[1] || strings.Count(transcripts[0], "skew") < 10 {
			t.Errorf("with %d ns of slack, the transcripts have %d and %d bytes", slack, len(transcripts[0]), len(transcripts[1]))
		}
	}
}

// Bounds this wide leave skew to the messages, which drag the slower towers' HLCs all the while.
func TestSkewThatMessagesShowIsNotSoughtThroughRelaysToo(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(100), channels: 4096, talk: 1, scatter: 10 * ms, slack: 2 * ms, flush: 100 * ms}
	batches, _ := f.frames(200 * ms)
	if steps := stepsToJudge(newRig(t, f.rules()), batches); steps > 3 {
		t.Errorf("it took %d steps", steps)
	}
}
