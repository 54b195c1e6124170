package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

func TestABacklogIsJudgedUpToItsLevelAndThenToItsEnd(t *testing.T) {
	t.Parallel()
	const flush, length = 400 * ms, 2000 * ms
	f := field{graph: topology.Hexagonal(36), channels: 64, talk: 1, slack: ms / 2, flush: flush}
	batches, _ := f.frames(length)
	frames := slices.Concat(batches...)
	for i := range frames {
		frames[i].Measured.Arrived = t0 + 2*length
	}
	singly, together := newRig(t, f.rules()), newRig(t, f.rules())
	singly.play(slices.Collect(slices.Chunk(frames, 1)))
	for entry := range slices.Chunk(frames, 12) {
		var offers []track.Offer
		for i := range entry {
			offers = append(offers, track.Offer{Frame: &entry[i]})
		}
		together.offerAll(offers)
		if _, err := together.Step(); err != nil {
			t.Fatal(err)
		}
		together.restore()
	}
	var reached int64
	for _, v := range together.verdicts {
		reached = max(reached, v.From-t0)
	}
	if reached < length-2*flush || reached > length-flush/2 {
		t.Errorf("the backlog is judged up to %v", time.Duration(reached))
	}
	together.settle()
	if got, want := violationsOf(together), violationsOf(singly); len(want) < 100 || !slices.Equal(got, want) {
		t.Errorf("it has %d violations, and %d if its frames come singly", len(got), len(want))
	}
}

func TestFewMatchesReadHistoryWhileARelayStaysAway(t *testing.T) {
	t.Parallel()
	const cutAt, noticedBy = 200, 2000
	f := field{graph: topology.Hexagonal(9), channels: 256, talk: 1, slack: ms, flush: 20 * ms}
	batches, _ := f.frames(5000 * ms)
	for i := cutAt; i < len(batches); i++ {
		batches[i] = slices.DeleteFunc(batches[i], func(frame event.Frame) bool { return frame.Process == f.graph.Names[4] })
	}
	r := newRig(t, f.rules())
	history := &countedHistory{History: &r.history}
	r.config.History = history
	r.restore()
	r.play(batches[:noticedBy])
	waiting := len(r.Lacks())
	history.reads = 0
	r.play(batches[noticedBy:])
	if more := len(r.Lacks()) - waiting; 5*history.reads >= more {
		t.Errorf("%d chunks were read back, while %d more matches began to wait", history.reads, more)
	}
}
