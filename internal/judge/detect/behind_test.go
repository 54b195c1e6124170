package detect_test

import (
	"fmt"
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
// held frames then arrive at once, and pay for only some of the work. It returns the pairs
// that a later step moves, and checks that all find what they would have found promptly.
func fallBehind(t *testing.T, length int64, from ...int) (moved []int) {
	var edges [][2]string
	for i := range from {
		edges = append(edges, [2]string{fmt.Sprint("late-", i), fmt.Sprint("prompt-", i)})
	}
	f := field{graph: topology.FromEdges(edges), channels: 1, flush: 100 * ms}
	f.rate = func(tower int) float64 { return float64(20 + tower%2*2000) }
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
		late.settle()
	}
	late.offerAll(held)
	for range 2 {
		before := len(late.verdicts)
		if _, err := late.Step(); err != nil {
			t.Fatal(err)
		}
		late.restore()
		moved = moved[:0]
		for _, v := range late.verdicts[before:] {
			moved = append(moved, pairOf(v.Processes[0]))
		}
	}
	late.settle()
	if got, want := violationsOf(late), violationsOf(prompt); !slices.Equal(got, want) || len(want) < 1000 {
		t.Fatalf("found %d violations late, and %d promptly", len(got), len(want))
	}
	return slices.Compact(slices.Sorted(slices.Values(moved)))
}

func TestPairsThatAreBehindGoOnOldestFirst(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if moved := fallBehind(t, 30_000*ms, 29_000, 20_500, 20_501, 28_000); !slices.Equal(moved, []int{1, 2}) {
		t.Fatalf("pairs %v went on first", moved)
	}
}

func TestAPairThatIsFarBehindHoldsUpNoneThatIsNot(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	if moved := fallBehind(t, 60_000*ms, 100, 8000, 40_000); !slices.Equal(moved, []int{0, 2}) {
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

func TestALargeGroupsBacklogIsPublishedWholeInAFewSpans(t *testing.T) {
	f := field{graph: topology.Ring(20), channels: 1 << 14, flush: 50 * ms, everyPair: true, rate: func(int) float64 { return 1 }}
	batches, _ := f.frames(4400 * ms)
	r := newRig(t, f.rules())
	r.play(batches[:2100])
	for _, frame := range slices.Concat(batches[2100:]...) {
		r.offer(frame)
	}
	r.pass(1100 * time.Millisecond)
	reached := map[string]int64{}
	for _, v := range r.verdicts {
		pair := fmt.Sprint(v.Processes)
		if to, begun := reached[pair]; begun && v.From != to {
			t.Fatalf("%s goes on at %d ms, and not at %d", pair, (v.From-t0)/ms, (to-t0)/ms)
		}
		reached[pair] = v.To
	}
	for pair, to := range reached {
		if to < t0+4000*ms {
			t.Errorf("%s has come to %d ms", pair, (to-t0)/ms)
		}
	}
	if pairs := 20 * 19 / 2; len(reached) != pairs || len(r.verdicts) > 6*pairs {
		t.Fatalf("%d verdicts on %d pairs", len(r.verdicts), len(reached))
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

// A node that is short of cores must slow its senders. It does so by judging, before it
// takes more frames, all that the frames so far have paid for.
func TestFramesAreJudgedBeforeMoreAreTaken(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(25), channels: 64, flush: 10 * ms}
	batches, _ := f.frames(4000 * ms)
	for _, changes := range []int64{0, 20} {
		r := newRig(t, f.rules())
		for i := range changes {
			r.apply(strings.Replace(f.rules(), "5ms", []string{"6ms", "5ms"}[i%2], 1), i-1000)
		}
		r.play(batches[:10])
		var offers []track.Offer
		for frames := slices.Concat(batches[10:]...); len(frames) > 0; frames = frames[1:] {
			offers = append(offers, track.Offer{Frame: &frames[0]})
		}
		r.offerAll(offers)
		if more, err := r.Step(); more || err != nil || r.verdicts[len(r.verdicts)-1].From < t0+3900*ms {
			t.Errorf("after %d changes, work is left, or: %v", changes, err)
		}
	}
}

func TestACostlyRuleDelaysOnlyItselfAndIsNamed(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	f := field{graph: topology.Ring(40), channels: 400, flush: 10 * ms, rate: func(int) float64 { return 100 }}
	batches, _ := f.frames(2500 * ms)
	const costly = "  - {name: costly, over: pairs, processes: ['tower-*'], when: 'size(string(a.ch)) > 0 && string(a.ch).startsWith(string(b.ch))'}\n"
	alone, beside := newRig(t, f.rules()), newRig(t, f.rules()+costly)
	count := func(r *rig, rule string) int { return strings.Count(r.transcript(), rule+" p") }
	for i, batch := range batches {
		for _, r := range []*rig{alone, beside} {
			for _, frame := range batch {
				r.offer(frame)
			}
			if i%50 == 0 {
				r.Tick(50 * time.Millisecond)
			}
			// There is no time to spare.
			if len(batch) > 0 {
				_, _ = r.Step()
			}
		}
	}
	if got, want := count(beside, "clash"), count(alone, "clash"); got != want || want < 20 {
		t.Errorf("the cheap rule has %d violations, and alone %d", got, want)
	}
	beside.restore()
	if slow := beside.Slow(); !slices.Equal(slow, []string{"costly"}) {
		t.Errorf("the slow rules are %q", slow)
	}
	early := count(beside, "costly")
	beside.settle()
	if all := count(beside, "costly"); all < 2*early || all < 10*count(alone, "clash") || len(beside.Slow()) > 0 || strings.Contains(beside.transcript(), "uncertain") {
		t.Errorf("the costly rule had %d violations at first, and then %d", early, all)
	}
}

func TestAStepDoesOnlyWhatIsPaidFor(t *testing.T) {
	f := field{graph: topology.Hexagonal(9), channels: 1, flush: 100 * ms}
	batches, _ := f.frames(4000 * ms)
	r := newRig(t, f.rules()+"fold: false\n")
	found := 0
	r.config.Emit = func(*verdict.Verdict) { found++ }
	r.restore()
	for _, frame := range slices.Concat(batches...) {
		r.offer(frame)
	}
	var each []int
	for _, extra := range []int{0, 0, 0, 7} {
		found = 0
		if more, err := r.StepOn(extra); !more || err != nil {
			t.Fatalf("the backlog is gone, or: %v", err)
		}
		each = append(each, found)
	}
	if paid, plain, longer := each[0], each[2], each[3]; plain == 0 || paid < 10*plain || longer < 6*plain || longer > 10*plain {
		t.Errorf("the steps found %v violations", each)
	}
}
