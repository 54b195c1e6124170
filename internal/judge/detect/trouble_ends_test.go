package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// secondOf plays one for some members, each on a channel of its own.
func (r *rig) secondOf(first, end, second int64, parts ...func(*event.Event)) {
	for i := first; i < end; i++ {
		r.offer(frameOf(r.draft(fmt.Sprint("db-", i), 1000*second, append([]func(*event.Event){ch(i), around(0, 100), arrived(1000 * second)}, parts...)...)))
	}
	r.Tick(time.Second)
	r.settle()
}

func TestATroubleWithWhichAMemberClosesDoesNotOutliveItsRestart(t *testing.T) {
	t.Parallel()
	for _, trouble := range []func(*event.Event){
		func(ev *event.Event) { ev.State, _ = event.NewState() },
		func(ev *event.Event) { ev.Gap, ev.HasState = true, false },
	} {
		r := newRig(t, anyPairs)
		r.secondOf(0, 40, 0)
		r.secondOf(39, 40, 1, trouble)
		r.send("db-39", 1500, around(0, 100), ends)
		r.secondOf(39, 40, 2, restarted)
		r.secondOf(0, 40, 3)
		r.secondOf(0, 40, 4)
		doubtedTo := int64(0)
		for _, v := range r.verdicts {
			if v.Status == verdict.Uncertain {
				doubtedTo = max(doubtedTo, (v.To-t0)/ms)
			}
		}
		if doubtedTo != 1500 || r.Report(1).Uncertain > 0 {
			t.Errorf("the doubt lasts up to %d ms, and %d are still uncertain", doubtedTo, r.Report(1).Uncertain)
		}
	}
}

func TestAReaderOfDoubtsLearnsOfALateMemberAmongClocksThatHaveAllStepped(t *testing.T) {
	t.Parallel()
	const members = 300
	r := newRig(t, anyPairs)
	r.config.EmitGroup = func(g *verdict.GroupClear) {
		doubts := g.Select(func(v *verdict.Verdict) bool { return v.Status == verdict.Uncertain })
		for _, v := range g.Spans(0, doubts.Wanted) {
			if doubts.Shows(v) {
				r.config.Emit(v)
			}
		}
	}
	r.restore()
	for second := range int64(9) {
		r.secondOf(0, members, second, func(ev *event.Event) { _ = second >= 2 && stepAhead(r, ev, 0, second-2) })
	}
	doubted := func(v *verdict.Verdict) bool {
		return v.Reason == verdict.Skew && v.From < t0+5500*ms && t0+5500*ms < v.To
	}
	if slices.ContainsFunc(r.verdicts, doubted) {
		t.Fatal("clocks that agree are in doubt")
	}
	r.restore()
	for second := int64(5); second < 9; second++ {
		r.secondOf(members, members+1, second)
	}
	if !slices.ContainsFunc(r.verdicts, doubted) {
		t.Error("nothing tells of the late member's skew")
	}
}

func TestMembersThatLeaveInASummedUpGapEndAllTheirPairsPromptly(t *testing.T) {
	t.Parallel()
	const members, staying = 100, 60
	r := newRig(t, anyPairs)
	r.secondOf(0, members, 0)
	r.secondOf(0, members, 1)
	for i := staying; i < staying+20; i++ {
		r.Retire(fmt.Sprint("db-", i))
	}
	r.secondOf(staying+20, members, 2, func(ev *event.Event) { ev.Gap, ev.HasState = true, false }, ends)
	r.secondOf(0, staying, 3)
	ended := map[string]bool{}
	for _, v := range r.verdicts {
		if v.Ended && v.Reason == verdict.Gap {
			ended[fmt.Sprint(v.Processes)] = true
		}
	}
	if want := (members*(members-1) - staying*(staying-1)) / 2; len(ended) != want {
		t.Errorf("%d pairs have ended in a gap, want %d", len(ended), want)
	}
}
