package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
)

// The pair has many chunks of events behind a candidate whose relay stays away.
func TestAPairJudgesOnWhileACandidateWaits(t *testing.T) {
	skipIfShort(t)
	r := started(t, clash)
	history := &countedHistory{History: &r.history}
	r.config.History = history
	r.restore()
	handover(r, 0, false)
	for at := int64(200); at < 4200; at += 100 {
		for i := range int64(12) {
			r.send("a", at+i, ch(10+i%2))
			r.send("b", at+i, ch(20+i%2))
		}
		r.pass(100 * time.Millisecond)
	}
	r.send("a", 4300, ch(7))
	r.send("b", 4300, ch(7))
	r.beat(4400, "a", "b")
	r.expect("clash clear 0-22")
	history.reads = 0
	r.pass(1500 * time.Millisecond)
	// The rig has restored the detector, which reads each process's newest chunk again.
	if history.reads > 2 {
		t.Errorf("%d chunks were read back when the wait ended", history.reads)
	}
	if got := r.transcript(); !strings.HasPrefix(got, "clash clear 0-22\nclash uncertain relay 22-22 a/2 b/2\nclash clear 22-") || !strings.Contains(got, "-4300\nclash proven 4300 ") {
		t.Errorf("verdicts:\n%s", got)
	}
}

func TestCandidatesThatAreSettledOutOfOrderArePublishedInOrder(t *testing.T) {
	r := started(t, clash)
	first := handover(r, 0, false)
	r.send("a", 110, ch(7))
	r.send("a", 120, ch(1))
	second := r.draft("d", 121)
	r.send("b", 122, ch(7), heard(second))
	r.send("b", 140, ch(2))
	r.beat(200, "a", "b")
	if lacks := r.Lacks(); len(lacks) != 1 {
		t.Fatalf("the pair has judged on at once, and lacks %v", lacks)
	}
	r.pass(1500 * time.Millisecond)
	if lacks := r.Lacks(); len(lacks) != 2 {
		t.Fatalf("the pair lacks %v", lacks)
	}
	r.save(second)
	r.beat(300, "a", "b")
	r.restore()
	r.expect("clash clear 0-22")
	r.save(first[0])
	r.finish()
	r.expect("clash clear 0-22", "clash possible 22 a/2 b/2", "clash clear 22-122", "clash possible 122 a/5 b/5", "clash clear 122-300")
}

// Each node's share of a flush lacks the others' relays. A storm's pairs have thousands of candidates behind the first that waits.
func TestInAStormAPairHoldsNoCandidatesThatAFoldWouldSpare(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(100), channels: 1, talk: 1, slack: 200_000, flush: 40 * ms}
	batches, _ := f.frames(200 * ms)
	r := newRig(t, f.rules())
	const onset = 100
	r.play(batches[:onset])
	most := 0
	for i := onset; i < len(batches); i++ {
		r.play(batches[i : i+1])
		most = max(most, len(r.Lacks()))
	}
	if pairs := len(f.graph.Edges()); most > pairs {
		t.Errorf("%d pairs waited with %d candidates", pairs, most)
	}
}
