package core_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// a and b match for 110 ms of the 150 that the rule asks for, and part 300 ms before it is changed.
// Their bounds are then a millisecond wide. Well before, as in an outage, a frame of b is late and a's bounds may be open.
func TestAShortStretchWellBeforeAChangeOfRulesIsClear(t *testing.T) {
	const ms = coretest.Ms
	narrow, open := event.Range{Lo: -ms / 2, Hi: ms / 2}, event.Range{Lo: -240 * ms, Hi: event.MaxTime}
	judge := func(earlier event.Range, change int64, twists ...string) verdict.Verdict {
		const rule = "processes: [a, b], over: pairs, for: 150ms, when: a.ch == b.ch && a.ch > %d"
		source := ruleOf("", fmt.Sprintf(rule, 0))
		s := coretest.NewStory(t, source)
		// A story's own pages hold one event each, and the reach goes by whole pages.
		s.Rig = coretest.NewRig(t, source, core.Config{})
		put := func(process string, at, channel int64) {
			ev, bounds := s.Draft(process, at, channel), narrow
			switch {
			case slices.Contains(twists, fmt.Sprint("vague ", process, at)):
				bounds = event.Range{Lo: -400 * ms, Hi: 400 * ms}
			case at == 400 && process == "a":
				bounds = earlier
			case at == 400:
				bounds, ev.Measured.Estimated = event.Range{Lo: -16 * ms, Hi: ms / 2}, true
			}
			ev.Measured.N, ev.Measured.Bounds[0] = 1, event.Bound{Ref: 1, Range: bounds}
			s.Put(coretest.FrameOf(ev))
		}
		put("a", 0, 7)
		put("b", 0, 2)
		s.Settle()
		s.SetRules(ruleOf("", fmt.Sprintf(rule, 1)), coretest.T0+change*ms)
		for _, step := range [][2]int64{{390, 0}, {400, 0}, {410, 0}, {950, 7}, {1060, 2}, {1200, 0}, {1390, 0}, {2000, 0}, {4000, 0}, {6000, 0}} {
			if step[0] == 1060 && slices.Contains(twists, "both leave") {
				put("a", step[0], 9)
			} else {
				put("a", step[0], 0)
			}
			put("b", step[0], step[1])
		}
		verdicts, middle := s.Finish(), coretest.T0+1000*ms
		i := slices.IndexFunc(verdicts, func(v verdict.Verdict) bool { return v.From <= middle && middle < v.To })
		if i < 0 {
			t.Fatalf("no span has the stretch: %v", timelines(s))
		}
		return verdicts[i]
	}
	if v := judge(narrow, 1360); v.Status != verdict.Clear {
		t.Errorf("with no open bounds, it is %v %v", v.Status, v.Reason)
	}
	if v := judge(open, 1650); v.Status != verdict.Clear {
		t.Errorf("590 ms before a change, it is %v %v", v.Status, v.Reason)
	}
	if v := judge(open, 1360); v.Status != verdict.Clear {
		t.Errorf("300 ms before a change, it is %v %v", v.Status, v.Reason)
	}
	if v := judge(open, 1360, "both leave"); v.Status != verdict.Clear {
		t.Errorf("if both leave their states at once, it is %v %v", v.Status, v.Reason)
	}
	// b may truly have parted after the change. Or nothing shows that a's state at that moment is dated before it.
	for _, vague := range [][]string{{"vague b1060"}, {"vague a1060", "vague a1200"}, {"both leave", "vague a1200"}} {
		if v := judge(open, 1360, vague...); v.Status == verdict.Clear {
			t.Errorf("with %q, it is clear", vague)
		}
	}
}
