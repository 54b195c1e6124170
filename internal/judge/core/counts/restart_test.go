package counts_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// Short jobs come and go, and each of a far member's states begins just after one has ended. It is cut off for 14 s.
// The rig's twin must agree throughout.
func TestWhatFollowsALeaversEndIsReportedOnceWheneverTheJudgeRestarts(t *testing.T) {
	const source = "{epsilon: 20ms, rules: [{name: r, over: all, processes: ['w-*'], at_least: 2, when: p.ch > 1}]}"
	s := coretest.NewStory(t, source)
	s.Rig = coretest.NewRig(t, source, core.Config{})
	draft := func(process string, at, channel int64) *event.Event {
		ev := s.Draft(process, at, channel)
		ev.HasOffset, ev.Offset = true, event.Range{Lo: -coretest.Ms / 10, Hi: coretest.Ms / 10}
		return ev
	}
	s.Save(coretest.FrameOf(draft("w-steady", 0, 2)))
	const beat, jobs = 120, 250
	var held []event.Frame
	for n := range int64(2 * jobs) {
		at, job := (n+1)*beat, fmt.Sprint("w-job", n/2)
		s.Put(coretest.FrameOf(draft("w-steady", at, 0)))
		if n%2 == 0 {
			s.Put(coretest.FrameOf(draft(job, at, 1)))
		} else {
			last := draft(job, at-3, 0)
			last.Last = true
			s.Put(coretest.FrameOf(last))
			held = append(held, coretest.FrameOf(draft("w-far", at, 2+n)))
		}
		if cutOff := at%20_000 > 4_000 && at%20_000 < 18_000; !cutOff {
			s.Put(held...)
			held = nil
		}
		s.Tick(beat * time.Millisecond)
		s.Settle()
	}
	reported := map[string]bool{}
	for _, v := range s.Finish() {
		if v.Status != verdict.Violated || v.Message != "" {
			continue
		}
		witness := fmt.Sprint(v.Processes, oracle.Cited(v))
		// The group without a job comes again and again, and its witness is then reported anew.
		if reported[witness] && v.Late() {
			t.Errorf("%s is reported again, under %s", witness, v.Rule)
		}
		reported[witness] = true
	}
	if len(reported) < jobs {
		t.Errorf("only %d witnesses are reported", len(reported))
	}
}
