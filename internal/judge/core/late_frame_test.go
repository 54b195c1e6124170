package core_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// afterALateFrame has two busy processes flush twenty times, and the fifth frame of one come late by so many milliseconds.
// It returns their violations, and the hits of the last ten flushes.
func afterALateFrame(t *testing.T, late int64, live bool) (violations []string, hits int) {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b]]\n", sameChannel), core.Config{})
	var a, b uint64
	for flush := range int64(20) {
		own := burst("a", &a, 20_000*flush, 500, 40, func(n int64) int64 { return n % 8 })
		if flush == 4 {
			own.Measured.Bounds[0].Lo -= late * coretest.Ms
			own.Measured.Arrived += late * coretest.Ms
			own.Measured.Estimated = true
		}
		if r.Put(own, burst("b", &b, 20_000*flush+100, 500, 40, func(n int64) int64 { return 3 * n % 8 })); live {
			r.Settle()
		}
		if flush == 9 {
			hits = -r.Work().Hits
		}
	}
	hits += r.Work().Hits
	for _, v := range r.Finish() {
		if v.Status == verdict.Violated {
			violations = append(violations, coretest.Spell(v))
		}
	}
	return violations, hits
}

func TestALateFrameWidensOnlyTheJoinsNearIt(t *testing.T) {
	t.Parallel()
	usual, usualHits := afterALateFrame(t, 0, true)
	live, hits := afterALateFrame(t, 30, true)
	if hits > usualHits {
		t.Errorf("long after a late frame, the joins had %d hits, and not %d", hits, usualHits)
	}
	if atOnce, _ := afterALateFrame(t, 30, false); !slices.Equal(live, atOnce) || len(live) <= len(usual) {
		t.Errorf("there are %d violations, %d if all is judged at once, and %d with no late frame", len(live), len(atOnce), len(usual))
	}
}

func TestTwoBusyProcessesOfManyStatesMoveAWholeSliceInEachStep(t *testing.T) {
	t.Parallel()
	r := coretest.NewRig(t, ruleOf("topology: [[a, b]]\n", sameChannel), core.Config{})
	const every, count, frames = 20, 1000, 64
	var a, b uint64
	for frame := range int64(frames) {
		own := burst("a", &a, frame*every*count, every, count, func(n int64) int64 { return 2 * n })
		own.Measured.Bounds[0].Range = event.Range{Lo: -4 * coretest.Ms, Hi: 4 * coretest.Ms}
		r.Put(own, burst("b", &b, frame*every*count, every, count, func(n int64) int64 { return 2*n + 1 }))
	}
	if steps := frames * every * count * 1000 / kernel.Slice; r.Steps(int(steps) + 2) {
		t.Errorf("there is more to judge after a step for each of %d slices", steps)
	}
}
