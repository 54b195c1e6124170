package throttle_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/throttle"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const round = 100 * time.Millisecond

// overload is a judge that has time for so much counted work in a round, and measured senders that offer again what is refused.
type overload struct {
	*coretest.Rig
	gauge   throttle.Gauge
	limits  throttle.Limits
	unsaved map[string][]event.Frame
	seqs    map[string]uint64
	now     time.Duration
	spent   int
}

func newOverload(t *testing.T, rules string) *overload {
	r := coretest.NewRig(t, fmt.Sprintf("epsilon: 5ms\nrules: [%s]", rules), core.Config{})
	return &overload{Rig: r, unsaved: map[string][]event.Frame{}, seqs: map[string]uint64{}}
}

// change has a process make so many changes in this round, to states that are on or not.
func (o *overload) change(process string, changes int, on bool) {
	var e event.Encoder
	for n := range changes {
		o.seqs[process]++
		ev := event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: o.seqs[process], HasState: true}
		ev.Time = coretest.T0 + int64(o.now) + int64(round)*int64(n)/int64(changes)
		// Few states recur, so the judge remembers their answers, and only counts their cost.
		number := ev.Seq % 4 * 2
		if on {
			number++
		}
		ev.State, _ = event.NewState(event.Field{Name: "n", Value: event.Value{Kind: event.Int, Bits: number}})
		e.Add(&ev)
	}
	f := e.Cut(nil)
	f.Measured = event.Measurement{N: 1, Arrived: coretest.T0 + int64(o.now+round)}
	f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -1000, Hi: 1000}}
	queue := o.unsaved[process]
	for queue = append(queue, f); len(queue) > 0 && !o.limits.Refuses(&queue[0]); queue = queue[1:] {
		o.Put(queue[0])
	}
	o.unsaved[process] = queue
}

func (o *overload) endRound(allowance int) {
	o.now += round
	o.Tick(round)
	for o.spent = max(o.spent-allowance, 0); o.spent < allowance; {
		before := o.Work()
		more := o.Steps(1)
		if o.spent += o.Work().Evaluating - before.Evaluating + 1000; !more {
			break
		}
	}
	s, now := o.Survey(core.Query{Backlogs: o.gauge.Rules()}), time.Unix(0, int64(o.now))
	o.limits = o.gauge.Limits(s.Backlogs, now)
	o.gauge.NoteSlow(s.Slow(), now)
}

// reportsInTime has a and b match from 10 s on, and gives the verdict 10 s from when that is saved.
func (o *overload) reportsInTime(changes [3]int, allowance time.Duration) bool {
	const from = 10 * time.Second
	reported := func() bool {
		return slices.ContainsFunc(o.Verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated })
	}
	// The verdict needs the events of the next round too.
	needed := uint64(from/round+2) * uint64(changes[0])
	refused := func(process string) bool { return len(o.unsaved[process]) > 0 && o.unsaved[process][0].Seq <= needed }
	for due := from + 10*time.Second; o.now < due && !reported(); o.endRound(int(allowance)) {
		for i, process := range []string{"a", "b", "c"} {
			o.change(process, changes[i], o.now >= from && process != "c")
		}
		if refused("a") || refused("b") {
			due = max(due, o.now+round+10*time.Second)
		}
		if o.now > 5*time.Minute {
			o.Fatalf("the violation is never saved, under the limits %v", o.limits)
		}
	}
	return reported()
}

func zeros(n int) string { return strings.TrimSuffix(strings.Repeat("0, ", n), ", ") }

// No judge can keep both rules in time. The contract has a costly rule delay only itself.
func TestACostlyRuleIsInTimeUnlessThatWouldDelayACheapOne(t *testing.T) {
	t.Parallel()
	costly := fmt.Sprintf("{name: costly, over: pairs, processes: [a, b], when: '[%s].all(x, [%[1]s].all(y, x + y + a.n + b.n >= 0)) && a.n * b.n %% 2 == 1'}", zeros(30))
	load := [3]int{400, 400, 1}
	alone := newOverload(t, costly)
	if !alone.reportsInTime(load, 20*time.Millisecond) || len(alone.unsaved["a"]) == 0 {
		t.Errorf("by itself the costly rule is late, or has %d frames refused", len(alone.unsaved["a"]))
	}
	o := newOverload(t, costly+", {name: cheap, over: all, processes: [a, b], when: p.n % 2 == 1}")
	if !o.reportsInTime(load, 20*time.Millisecond) || o.now > 11*time.Second || len(o.unsaved["a"]) > 0 {
		t.Errorf("the cheap rule has taken until %v, and %d frames are refused", o.now, len(o.unsaved["a"]))
	}
	if slow := o.Survey(core.Query{}).Slow(); !slices.Equal(slow, []string{"costly"}) {
		t.Errorf("the slow rules are %v", slow)
	}
	reports := func(v verdict.Verdict) bool { return v.Rule == "costly" && v.Status == verdict.Violated }
	for !slices.ContainsFunc(o.Verdicts, reports) {
		if o.endRound(int(time.Second)); o.now > time.Minute {
			t.Fatal("the costly rule has lost its violation")
		}
	}
}

func TestACountReportsItsQuietMembersWhileABusyOneIsRefused(t *testing.T) {
	t.Parallel()
	count := fmt.Sprintf("{name: costly, over: all, processes: [a, b, c], at_least: 2, when: '[%s].exists(x, [%[1]s].exists(y, (x + y + p.n) %% 2 == 1))'}", zeros(30))
	if calm := newOverload(t, count); !calm.reportsInTime([3]int{1, 1, 1}, time.Millisecond) || calm.now > 20*time.Second {
		t.Fatal("the count is late with no busy member")
	}
	o := newOverload(t, count)
	inTime := o.reportsInTime([3]int{1, 1, 900}, 25*time.Millisecond)
	if len(o.unsaved["c"]) == 0 {
		t.Fatal("the busy member is not refused")
	}
	if !inTime || o.now > 20*time.Second {
		t.Errorf("the others' violation has waited for %v", o.now-10*time.Second)
	}
	// By now the count goes on without c, whose events must still be judged, and wait no longer for that than any others.
	const again = 26 * time.Second
	for ; o.now < again+time.Second; o.endRound(int(25 * time.Millisecond)) {
		o.change("a", 1, o.now >= again)
		o.change("b", 1, o.now >= again)
		o.change("c", 900, false)
	}
	// The judge gets through about 4,000 of them a second.
	if b := o.Survey(core.Query{Backlogs: []string{"costly"}}).Backlogs[2]; b.NextSeq < 100_000 || b.Events == 0 || b.Events > 30_000 {
		t.Errorf("the busy member has %+v", b)
	}
	if last := o.Verdicts[len(o.Verdicts)-1]; last.Status != verdict.Violated || last.From < coretest.T0+int64(again) {
		t.Errorf("a second later, the newest verdict is %s", coretest.Tell(last))
	}
}
