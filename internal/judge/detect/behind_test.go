package detect_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// fallBehind plays separate pairs, of which each falls behind at its own millisecond. The
// held frames then arrive at once and wake them. It returns the pairs that the next step
// moves, and checks that all find what they would have found promptly.
func fallBehind(t *testing.T, f field, length int64, from ...int) (moved []int) {
	var edges [][2]string
	for i := range from {
		edges = append(edges, [2]string{fmt.Sprint("late-", i), fmt.Sprint("prompt-", i)})
	}
	f.graph, f.flush = topology.FromEdges(edges), 10*ms
	batches, _ := f.frames(length)
	prompt, late := newRig(t, f.rules()), newRig(t, f.rules())
	prompt.play(batches)
	var held []track.Offer
	for at, batch := range batches {
		for j, frame := range batch {
			if i := pairOf(frame.Process); frame.Process == edges[i][0] && at > from[i] {
				held = append(held, track.Offer{Frame: &batch[j]})
			} else {
				late.offer(frame)
			}
		}
	}
	late.settle()
	late.offerAll(held)
	for step := range 2 {
		before := len(late.verdicts)
		if _, err := late.Step(); err != nil {
			t.Fatal(err)
		}
		late.restore()
		moved = moved[:0]
		for _, v := range late.verdicts[before:] {
			moved = append(moved, pairOf(v.Processes[0]))
		}
		if moved = slices.Compact(slices.Sorted(slices.Values(moved))); step == 0 && len(moved) != len(from) {
			t.Fatalf("their frames woke pairs %v", moved)
		}
	}
	late.settle()
	if got, want := violationsOf(late), violationsOf(prompt); !slices.Equal(got, want) || len(want) < 1000 {
		t.Fatalf("found %d violations late, and %d promptly", len(got), len(want))
	}
	return moved
}

func TestPairsThatAreBehindGoOnOldestFirst(t *testing.T) {
	if moved := fallBehind(t, field{channels: 8}, 9000*ms, 7000, 100, 200, 6000); !slices.Equal(moved, []int{1, 2}) {
		t.Fatalf("pairs %v went on first", moved)
	}
}

func TestAPairThatIsFarBehindHoldsUpNoneThatIsNot(t *testing.T) {
	if moved := fallBehind(t, field{channels: 8}, 25_000*ms, 100, 5000, 20_000); !slices.Equal(moved, []int{0, 2}) {
		t.Fatalf("pairs %v went on first", moved)
	}
}

// stepsToJudge returns how many steps it takes to judge frames that are all saved first.
func stepsToJudge(r *rig, batches [][]event.Frame) (steps int) {
	for _, frame := range slices.Concat(batches...) {
		r.offer(frame)
	}
	for more := true; more; steps++ {
		more, _ = r.Step()
		r.restore()
	}
	return steps
}

func TestABurstOnCoarseBoundsIsNotWalkedPairByPair(t *testing.T) {
	f := field{graph: topology.Hexagonal(2), channels: 32, talk: 1, slack: 3 * ms, flush: 3 * ms, rate: func(int) float64 { return 50_000 }}
	batches, _ := f.frames(100 * ms)
	source := f.rules() + "fold: false\n"
	prompt, late := newRig(t, source), newRig(t, source)
	prompt.play(batches)
	if steps := stepsToJudge(late, batches); steps > 5 {
		t.Errorf("it took %d steps", steps)
	}
	if got, want := violationsOf(late), violationsOf(prompt); !slices.Equal(got, want) || len(want) < 100 {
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

func TestIngestionIsHeldBackOnlyWhileManyPairsLoseGround(t *testing.T) {
	f := field{graph: topology.Hexagonal(25), channels: 8, flush: 10 * ms}
	batches, _ := f.frames(8000 * ms)
	r, fed := newRig(t, f.rules()), 0
	// feed saves the frames up to a millisecond, and returns the verdicts of that step.
	feed := func(to int) int {
		var offers []track.Offer
		for frames := slices.Concat(batches[fed:to]...); len(frames) > 0; frames = frames[1:] {
			offers = append(offers, track.Offer{Frame: &frames[0]})
		}
		fed, r.verdicts = to, nil
		r.offerAll(offers)
		if _, err := r.Step(); err != nil {
			t.Fatal(err)
		}
		r.restore()
		return len(r.verdicts)
	}
	tick := func() {
		r.Tick(time.Millisecond)
		if more, err := r.Step(); !more || err != nil {
			t.Fatalf("no backlog is left, or: %v", err)
		}
	}
	feed(4000)
	tick()
	if verdicts := feed(4010); verdicts > 0 {
		t.Errorf("frames waited for %d verdicts of a backlog that shrinks", verdicts)
	}
	feed(7900)
	tick()
	if verdicts := feed(7910); verdicts == 0 {
		t.Error("frames did not wait for a backlog that grows")
	}
}

func TestExtraStepsEndEarlyWhenTheyProveDear(t *testing.T) {
	f := field{graph: topology.Hexagonal(25), channels: 4, flush: 10 * ms}
	batches, _ := f.frames(8000 * ms)
	r := newRig(t, f.rules()+"fold: false\n")
	r.config.Emit = func(*verdict.Verdict) {}
	r.restore()
	for _, frame := range slices.Concat(batches...) {
		r.offer(frame)
	}
	if more, err := r.StepOn(math.MaxInt); !more || err != nil {
		t.Errorf("one call worked off the whole backlog, or: %v", err)
	}
}
