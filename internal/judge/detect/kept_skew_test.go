package detect_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// trueOffsets has, for each of a process's measured events, when it happened and how far its clock was ahead.
type trueOffsets []struct{ at, ahead int64 }

// around reports false next to a step.
func (o trueOffsets) around(at int64) (ahead int64, known bool) {
	for i := 1; i < len(o); i++ {
		if moved := o[i].ahead - o[i-1].ahead; o[i-1].at <= at && at < o[i].at {
			return o[i-1].ahead + moved*(at-o[i-1].at)/(o[i].at-o[i-1].at), bounds.Abs(moved) < ms
		}
	}
	return 0, false
}

// A pair of a swamped group may be raised long after its clocks were last measured well.
func TestAPairThatBeginsOnASlowPathKeepsTrueSkew(t *testing.T) {
	// One seed in four has paths that slow.
	seeds := []uint64{165, 257, 377}
	for n := range *groupSeeds - 1 {
		seeds = append(seeds, 4*n+1)
	}
	for _, kinds := range [][]string{{"blip", "close"}, {"crash"}, slices.Sorted(maps.Keys(troubles))} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(kinds, seed), func(t *testing.T) {
				t.Parallel()
				if err := skewCalledClear(t, seed, kinds); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// skewCalledClear looks for time that a swamped group calls clear, though the clocks were truly skewed and a pair by itself says so.
func skewCalledClear(t *testing.T, seed uint64, kinds []string) error {
	const source = "epsilon: %dms\nrules:\n  - {name: r, over: pairs, processes: ['p*'], when: a.ch > 3 && b.ch > 3 && a.ch == b.ch}\n"
	truth, astray := map[string]trueOffsets{}, leadAstray(seed)
	log, seals := troubledLog(seed, kinds, func(ev *event.Event) {
		at := ev.Time - (ev.Measured.Bounds[0].Hi - ms/10)
		if astray(ev); ev.Measured.N > 0 {
			truth[ev.Process] = append(truth[ev.Process], trueOffsets{{at, ev.Time - at}}...)
		}
	})
	pairwise, swamped, either := newRig(t, fmt.Sprintf(source, 5)), newRig(t, fmt.Sprintf(source, 5)), absences{}
	pairwise.doubtEachPair()
	swamped.config.Swamp()
	swamped.restore()
	pairwise.playTroubles(source, log, seals[:], false, either)
	swamped.playTroubles(source, log, seals[:], false, either)
	pairwise.finish()
	_, calm := swamped.violatedAndClear(either)
	for _, v := range pairwise.verdicts {
		for _, span := range calm[fmt.Sprint(slices.Sorted(slices.Values(v.Processes)))] {
			for at := max(span.Lo, v.From); v.Reason == verdict.Skew && at < min(span.Hi, v.To); at += ms {
				a, hasA := truth[v.Processes[0]].around(at)
				b, hasB := truth[v.Processes[1]].around(at)
				if hasA && hasB && bounds.Abs(a-b) > int64(v.Epsilon) {
					return fmt.Errorf("%v is clear at %d ms, with clocks %d ns apart", v.Processes, (at-t0)/ms, a-b)
				}
			}
		}
	}
	return nil
}
