package counts_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

func TestABadClockHidesNoViolationOfTheGoodOnes(t *testing.T) {
	for _, seed := range []uint64{1008545, 1011276, 1016816, 2001408, 2006780} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bug, s := knownbug.Open(t, "good-violation-only-skew"), truetime.DrawSkewed(seed)
			s.Core = &truetime.Core{Config: core.Config{PageEvents: 16}}
			if seed%4 < 2 && seed%5 == 0 {
				s.Core.Config.LargeGroup = 1
			}
			if err := s.Perform(t).Fault(); err != nil && strings.HasPrefix(err.Error(), "never reported") {
				bug.Shows("%v", err)
			} else if err != nil {
				t.Errorf("%v\n%v", err, s)
			}
		})
	}
}

// Each member is on a third of the time, so that by the labels the rule never holds.
func TestWideBoundsCostAnAllRuleLittleMoreThanNarrowOnes(t *testing.T) {
	const members, changes = 70, 50
	bug := knownbug.Open(t, "wide-bounds-stall-all-rule")
	work := func(early, late int64) int {
		s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+listed(numbered(members))+", when: p.ch > 0}]")
		random := rand.New(rand.NewPCG(1, 1))
		for i := range int64(changes) {
			for name := range strings.FieldsSeq(numbered(members)) {
				f := coretest.FrameOf(s.Draft(name, 2*i, []int64{on, off, off}[random.IntN(3)]))
				f.Measured.N, f.Measured.Acked, f.Measured.Estimated = 1, f.Seq-1, true
				f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -50_000 - late*coretest.Ms, Hi: 50_000 + early*coretest.Ms}}
				s.Put(f)
			}
			s.Settle()
		}
		s.Finish()
		return s.Work().Trials + s.Work().Hits
	}
	narrow := work(0, 0)
	if wide := work(200, 200); wide > narrow+2*members*changes {
		t.Errorf("%d events take %d units of work, and %d with narrow bounds", members*changes, wide, narrow)
	}
	// Late frames put the clocks in doubt, so that only bounds can rule a match out.
	if late := work(100, 200); late > narrow+2*members*changes {
		bug.Shows("%d late events take %d units of work, and %d with narrow bounds", members*changes, late, narrow)
	}
}

// The count goes on without c, which returns while its witness with b still stands at the front.
func TestAWitnessOfALateMemberIsReportedOnce(t *testing.T) {
	bug := knownbug.Open(t, "stall-repeats-witness")
	s := newStory(t, "processes: [a, b, c], at_least: 2")
	s.margins = map[string]int64{"a": 1, "b": 1, "c": 1}
	s.set("a b c", 0, off)
	for at := int64(500); at < 15_000; at += 500 {
		s.set("a", at, 0)
		s.set("b", at, map[int64]int64{1000: on, 7000: off}[at])
		if at == 9000 {
			s.set("c", 3500, on)
			s.set("c", 5000, off)
		}
		if at < 1500 || at >= 9000 {
			s.set("c", at, 0)
		}
		s.Pass(500 * time.Millisecond)
	}
	found := slices.DeleteFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
	if len(found) == 2 {
		bug.Shows("one witness is %s and %s", coretest.Tell(found[0]), coretest.Tell(found[1]))
	} else if len(found) != 1 {
		t.Errorf("%d violations", len(found))
	}
}
