package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/node/throttle"
	"github.com/skewmon/skewmon/internal/model/event"
)

// overloadedRig has measured senders that keep what a node's throttle refuses, and offer it again.
type overloadedRig struct {
	*rig
	gauge   throttle.Gauge
	limits  throttle.Limits
	unsaved map[string][]event.Frame
	at      int64
}

func newOverloadedRig(t *testing.T, form, otherRule string) *overloadedRig {
	const costly = "p.k.exists(x, p.k.filter(y, y == x).size() > 1)"
	source := fmt.Sprintf("epsilon: 5ms\nrules: [{name: costly, over: all, %s, when: '%s'}, %s]", form, costly, otherRule)
	return &overloadedRig{rig: newRig(t, source), unsaved: map[string][]event.Frame{}}
}

// change has a process make so many changes in this round. With a repeated key, they match.
func (r *overloadedRig) change(process string, changes int, repeated bool) {
	var list event.ListBuilder
	for key := range uint64(20) {
		if repeated {
			key = max(key, 1)
		}
		_ = list.Add(event.Value{Kind: event.Int, Bits: key})
	}
	state, _ := event.NewState(event.Field{Name: "k", Value: list.Value()})
	set := func(ev *event.Event) {
		ev.HasState, ev.State = true, state
		offBy(0)(ev)
	}
	during := event.Range{Lo: r.at * ms, Hi: (r.at + 99) * ms}
	for _, f := range r.burst(process, changes, during, func() func(*event.Event) { return set }) {
		first := event.Event{Seq: f.Seq}
		around(0, 100)(&first)
		f.Measured = first.Measured
		r.unsaved[process] = append(r.unsaved[process], f)
	}
	for ; len(r.unsaved[process]) > 0 && !r.limits.Refuses(&r.unsaved[process][0]); r.unsaved[process] = r.unsaved[process][1:] {
		r.offer(r.unsaved[process][0])
	}
}

// endRound lets 100 ms pass.
func (r *overloadedRig) endRound() {
	r.at += 100
	r.Tick(100 * time.Millisecond)
	if _, err := r.StepOn(16); err != nil {
		r.Fatal(err)
	}
	now := time.UnixMilli(r.at)
	r.limits = r.gauge.Limits(r.Backlogs(r.gauge.Rules()), now)
	r.gauge.NoteSlow(r.Slow(), now)
}

// reportsInTime has a and b match from 10 s on, and gives the verdict 10 s from when that is saved.
func (r *overloadedRig) reportsInTime(changes [3]int) bool {
	const from = 10_000
	// The verdict needs the events of the next round too.
	needed := uint64(from/100+2) * uint64(changes[0])
	refused := func(process string) bool { return len(r.unsaved[process]) > 0 && r.unsaved[process][0].Seq <= needed }
	for due := int64(from + 10_000); r.at < due && len(r.certainties()) == 0; r.endRound() {
		for i, process := range []string{"a", "b", "c"} {
			r.change(process, changes[i], r.at >= from && process != "c")
		}
		if refused("a") || refused("b") {
			due = max(due, r.at+10_100)
		}
		if r.at > 300_000 {
			r.Fatalf("the violation is never saved, under the limits %v", r.limits)
		}
	}
	return len(r.certainties()) > 0
}

func TestACostlyRuleIsInTimeThoughACheapOneReadsItsProcesses(t *testing.T) {
	t.Parallel()
	bug, load := knownbug.Open(t, "shared-process-never-refused"), [3]int{100, 100}
	if !newOverloadedRig(t, "processes: [a, b]", "").reportsInTime(load) {
		t.Error("the costly rule is late by itself")
	}
	const cheap = "{name: cheap, over: all, processes: [a, b], when: p.k.size() == 0}"
	if !newOverloadedRig(t, "processes: [a, b]", cheap).reportsInTime(load) {
		bug.Shows("a saved violation has no verdict after 10 s")
	}
}

func TestACountReportsItsQuietMembersWhileABusyOneIsRefused(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "count-waits-for-refused")
	if calm := newOverloadedRig(t, anyTwoOfThree, ""); !calm.reportsInTime([3]int{1, 1, 1}) || calm.at > 20_000 {
		t.Fatal("the count is late with no busy member")
	}
	r := newOverloadedRig(t, anyTwoOfThree, "")
	inTime := r.reportsInTime([3]int{1, 1, 200})
	if len(r.unsaved["c"]) == 0 {
		t.Fatal("the busy member is not refused")
	}
	if !inTime || r.at > 20_000 {
		bug.Shows("the others' violation has waited for %d ms", r.at-10_000)
	}
}
