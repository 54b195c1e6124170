package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestACostlyRuleOverAllGivesVerdictsWhileItIsBehind(t *testing.T) {
	t.Parallel()
	var list event.ListBuilder
	for i := range uint64(20) {
		_ = list.Add(event.Value{Kind: event.Int, Bits: i})
	}
	state, _ := event.NewState(event.Field{Name: "k", Value: list.Value()})
	keys := func() func(*event.Event) { return func(ev *event.Event) { ev.HasState, ev.State = true, state } }
	for _, form := range []string{"", "at_least: 2, "} {
		r := newRig(t, clash+fmt.Sprintf("  - {name: costly, over: all, processes: [v, w], %swhen: 'p.k.exists(x, p.k.filter(y, y == x).size() > 1)'}\n", form))
		for at := int64(0); at < 15_000; at += 100 {
			for _, f := range slices.Concat(r.burst("v", 100, event.Range{Lo: at * ms, Hi: (at + 99) * ms}, keys), r.burst("w", 100, event.Range{Lo: at * ms, Hi: (at + 99) * ms}, keys)) {
				r.offer(f)
			}
			r.Tick(100 * time.Millisecond)
			_, _ = r.StepOn(16)
		}
		judged := func(v *verdict.Verdict) bool { return v.Status == verdict.Clear && v.To > t0+1500*ms }
		doubted := func(v *verdict.Verdict) bool { return v.Status == verdict.Uncertain }
		if len(r.Slow()) != 1 || !slices.ContainsFunc(r.verdicts, judged) || slices.ContainsFunc(r.verdicts, doubted) {
			t.Errorf("%s%v are slow, with:\n%s", form, r.Slow(), r.transcript())
		}
	}
}

func TestAMemberThatACountWouldGoOnWithoutIsNeeded(t *testing.T) {
	t.Parallel()
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: count, over: all, processes: [a, b], at_least: 2, when: p.ch == 1}\n  - {name: cheap, over: all, processes: [b], when: p.ch == 7}\n")
	r.send("a", 0, ch(0))
	r.send("b", 0, ch(0))
	r.beat(3000, "b")
	ofA := func(slow ...string) detect.Backlog {
		all := r.Backlogs(slow)
		return all[slices.IndexFunc(all, func(b detect.Backlog) bool { return b.Process == "a" })]
	}
	if !ofA("count").Needed {
		t.Error("a may be refused, though b may not")
	}
	if b := ofA("count", "cheap"); b.Needed || b.Trails < 2000*ms {
		t.Errorf("with both rules slow, a has %+v", b)
	}
}
