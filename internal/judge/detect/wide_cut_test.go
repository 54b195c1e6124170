package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

func TestACutHidesNoWitness(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const towers = 16
	for _, f := range []field{
		{channels: 5, talk: 1},
		{channels: 7, talk: 1},
		{channels: 5, talk: 0.5, timed: func(tower int) bool { return tower%3 == 0 }},
		{channels: 5, talk: 1, lag: func(tower int) int64 { return int64(tower%4) * 30 * ms }},
	} {
		f.graph, f.slack, f.flush = topology.Hexagonal(towers), 2*ms, 10*ms
		batches, _ := f.frames(400 * ms)
		source := ruleOverAll(f, "p.ch > 1")
		exact, cutting := newRig(t, source), newRig(t, source)
		exact.KeepAwake()
		exact.play(batches)
		for part := range slices.Chunk(batches, 50) {
			cutting.play(part)
			cutting.restore()
		}
		want, got := violationsOf(exact), violationsOf(cutting)
		if len(want) < 5 || !slices.Equal(got, want) {
			t.Errorf("%d channels: %d witnesses with cuts, and %d without", f.channels, len(got), len(want))
		}
	}
}

func TestACutGoesOnWhileAMemberIsSilent(t *testing.T) {
	t.Parallel()
	const length, silentFrom = 1000, 200
	f := field{graph: topology.Hexagonal(36), channels: 16, talk: 1, slack: 2 * ms, flush: 10 * ms}
	f.graph.Names, f.graph.Neighbours = append(f.graph.Names, "loner"), append(f.graph.Neighbours, nil)
	batches, _ := f.frames(length * ms)
	var backlog []event.Frame
	for i := silentFrom; i < len(batches); i++ {
		batches[i] = slices.DeleteFunc(batches[i], func(frame event.Frame) bool {
			if frame.Process == "loner" {
				backlog = append(backlog, frame)
			}
			return frame.Process == "loner"
		})
	}
	r := newRig(t, ruleOverAll(f, "p.ch > 7"))
	history := &countedHistory{History: &r.history}
	r.config.History = history
	r.restore()
	r.play(batches)
	history.reads = 0
	r.play([][]event.Frame{backlog})
	r.pass(3 * time.Second)
	if last := r.verdicts[len(r.verdicts)-1]; history.reads > 10 || last.To < t0+(length-50)*ms {
		t.Errorf("%d chunks were read back for these verdicts:\n%s", history.reads, r.transcript())
	}
}

func ruleOverAll(f field, when string) string {
	return fmt.Sprintf("epsilon: 5ms\nfold: false\nrules:\n  - {name: every, over: all, processes: [%s], when: %s}\n", strings.Join(f.graph.Names, ", "), when)
}
