package pairs_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// b begins soon after a has closed, and one of their clocks may be out by more than that.
func TestAHandoverOnSkewedClocksIsNotPassedOver(t *testing.T) {
	const ms = coretest.Ms
	type handover struct {
		aMargin, bMargin, start, channel int64
		doubted                          bool
	}
	play := func(t *testing.T, h handover, order string) []verdict.Verdict {
		s := coretest.NewStory(t, "epsilon: 5ms\nrules:\n  - {name: r, over: pairs, processes: ['*'], when: a.ch == b.ch}\n")
		live := func(process string, from, to, channel, margin int64) {
			first := s.Draft(process, from, channel)
			first.HasOffset, first.Offset = true, event.Range{Lo: -margin * ms, Hi: margin * ms}
			last := s.Draft(process, to, 0)
			last.Last = true
			s.Save(coretest.FrameOf(first), coretest.FrameOf(last))
		}
		for _, step := range order {
			switch step {
			case 'a':
				live("a", 0, 100, 1, h.aMargin)
			case 'b':
				live("b", h.start, 400, h.channel, h.bMargin)
			case '.':
				s.Pass(6 * time.Second)
			case '!':
				s.Finish()
			}
			s.Restore()
		}
		return s.Verdicts
	}
	for _, h := range []handover{{0, 10, 102, 1, true}, {0, 50, 140, 1, true}, {50, 0, 140, 1, true}, {0, 50, 140, 2, false}, {0, 10, 200, 1, false}} {
		for _, order := range []string{"ab!", "ab.", "ba.", "a.b.", "b.a."} {
			t.Run(fmt.Sprint(h, order), func(t *testing.T) {
				verdicts := play(t, h, order)
				if slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Reason == verdict.Skew && v.Ended }) != h.doubted {
					t.Errorf("the verdicts are %v", verdicts)
				}
			})
		}
	}
}
