package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// burst returns a frame in which a process sets its channel again and again, from a time in microseconds.
func burst(name string, seq *uint64, from, every, count int64, channel func(n int64) int64) event.Frame {
	var e event.Encoder
	for n := range count {
		*seq++
		ev := event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: *seq, Time: coretest.T0 + (from+n*every)*1000, HasState: true}
		ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(channel(n))}})
		e.Add(&ev)
	}
	f := e.Cut(nil)
	f.Measured = event.Measurement{N: 1, Arrived: coretest.T0 + (from+count*every)*1000}
	f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -1000, Hi: 1000}}
	return f
}

// storm has a process change between its partner's channel and another for three seconds.
func storm(t *testing.T, settings string, every int64) []verdict.Verdict {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b]]\n"+settings, sameChannel), core.Config{})
	var a, b uint64
	r.Save(burst("a", &a, 0, 4_000_000, 2, func(int64) int64 { return 1 }))
	for at := int64(0); at < 3_000_000; at += 500 * every {
		r.Save(burst("b", &b, at, every, 500, func(n int64) int64 { return 1 + n%2 }))
	}
	r.Tick(5 * time.Second)
	r.Settle()
	return r.Verdicts
}

func TestOnlyAStormFolds(t *testing.T) {
	for _, c := range []struct {
		settings string
		every    int64
		folds    bool
	}{{"", 4, true}, {"fold: false", 4, false}, {"", 6, false}} {
		var single, folded int
		var reached int64
		for _, v := range storm(t, c.settings, c.every) {
			if v.From < reached || v.Folded && (!v.Proven || v.To-v.From > 100*coretest.Ms) {
				t.Fatalf("%+v: %s, after %d", c, coretest.Spell(v), reached)
			}
			if v.Status == verdict.Clear && v.To-v.From > 1000*c.every {
				t.Fatalf("%+v: a violation lies in %s", c, coretest.Spell(v))
			}
			reached = max(v.From, v.To)
			switch {
			case v.Folded:
				folded++
			case v.Status == verdict.Violated:
				single++
			}
		}
		if all := int(1_500_000 / c.every); c.folds && (folded < 20 || single > 101_000) || !c.folds && (folded > 0 || single != all) {
			t.Errorf("%+v: %d single and %d folded of %d", c, single, folded, all)
		}
	}
}

func TestACostlyRuleDelaysOnlyItself(t *testing.T) {
	items := strings.TrimSuffix(strings.Repeat("0, ", 30), ", ")
	r := coretest.NewRig(t, fmt.Sprintf(`epsilon: 5ms
topology: [[a, b]]
rules:
  - {name: costly, over: neighbours, when: '[%s].all(x, [%[1]s].all(y, x + y + a.ch + b.ch > 0)) && a.ch + b.ch == 1007'}
  - {name: cheap, over: neighbours, when: a.ch + 993 == b.ch}
`, items), core.Config{})
	var a, b uint64
	r.Put(burst("a", &a, 0, 1000, 100, func(n int64) int64 { return 1 + n }), burst("b", &b, 0, 100, 1000, func(n int64) int64 { return 1000 - n%500 }))
	var longest, cheapDone int
	for step, more := 1, true; more; step++ {
		before := r.Work().Evaluating
		more = r.Steps(1)
		longest = max(longest, r.Work().Evaluating-before)
		p := r.Survey(core.Query{}).Paces
		if cheapDone == 0 && r.Progress().Rules[1].Decided >= label(99) {
			cheapDone = step
			if !p[0].Slow || p[0].Lag == 0 || p[1].Slow {
				t.Errorf("%+v", p)
			}
		}
	}
	if total := r.Work().Evaluating; cheapDone > 3 || longest > int(100*time.Millisecond) || total < 4*longest {
		t.Errorf("the cheap rule took %d steps, and the longest step %v of %v", cheapDone, time.Duration(longest), time.Duration(total))
	}
	if p := r.Progress(); p.Decided < label(99) || r.Survey(core.Query{}).Paces[0].Slow {
		t.Errorf("%+v", p)
	}
}

// A shard steps once after each entry, so what those steps cost is what a costly rule takes from the others.
func TestACostlyRuleTakesOnlyItsShareOfTheStepsThatFollowFrames(t *testing.T) {
	items := strings.TrimSuffix(strings.Repeat("0, ", 50), ", ")
	for _, rule := range []string{
		"over: pairs, when: '[%s].exists(x, [%[1]s].exists(y, x + y + a.ch + b.ch == 6))'",
		"over: all, when: '[%s].exists(x, [%[1]s].exists(y, x + y + p.ch == 3))'",
	} {
		r := coretest.NewRig(t, ruleOf("", "processes: [a, b], "+fmt.Sprintf(rule, items)), core.Config{})
		var a, b uint64
		const entries, last = 100, 99
		for entry := range int64(entries) {
			channel := func(n int64) int64 { return 1 + n%2 + entry/last }
			r.Put(burst("a", &a, entry*10_000, 250, 40, channel), burst("b", &b, entry*10_000, 250, 40, channel))
			r.Tick(10 * time.Millisecond)
			r.Steps(1)
		}
		paid, slow := time.Duration(r.Work().Evaluating), r.Survey(core.Query{}).Paces[0].Slow
		r.Settle()
		if all := time.Duration(r.Work().Evaluating); paid > 600*time.Millisecond || all < time.Second || !slow {
			t.Errorf("%s: in a second it took %v of %v, and slow is %t", rule, paid, all, slow)
		}
		i := slices.IndexFunc(r.Verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated })
		if i < 0 || r.Verdicts[i].From != label(10*last)+250_000 {
			t.Errorf("%s: the first violation is verdict %d of %v", rule, i, spellAll(r.Verdicts[:min(i+1, 3)]))
		}
	}
}

// Two bursts make as many violations as the product of their sizes, whether they are at one reading or a microsecond apart.
func TestNoStepOfABurstIsLongAndNoneIsLostBetweenSteps(t *testing.T) {
	for _, c := range []struct {
		rule                       string
		changes, every, violations int64
	}{
		{"over: pairs, when: a.ch == b.ch && a.ch < 20", 1000, 0, 20 * 20 * 19},
		{"over: pairs, when: a.ch == b.ch", 2000, 0, 40 * 40 * 50},
		{"over: pairs, for: 0s, when: a.ch == b.ch", 300, 1, 1},
		{"over: all, at_least: 2, when: p.ch % 2 == 0", 20_000, 1, 10_000},
		{"over: all, for: 0s, when: p.ch % 2 == 0", 2000, 1, 1000},
	} {
		r := coretest.NewRig(t, ruleOf("fold: false", "processes: [a, b], "+c.rule), core.Config{})
		for i, name := range []string{"a", "b"} {
			var seq uint64
			for n := int64(0); n < c.changes; n += 100 {
				r.Put(burst(name, &seq, n*c.every, c.every, 100, func(n int64) int64 { return 1 + n%50 }))
			}
			r.Put(burst(name, &seq, c.changes*c.every, 1e6, 2, func(int64) int64 { return int64(101 + 2*i) }))
		}
		cost := func() time.Duration {
			return time.Duration(20*r.Work().Hits + 300*r.Work().Trials + 5*r.Work().Stamps)
		}
		for more := true; more; r.Restore() {
			before := cost()
			if more = r.Steps(1); cost()-before > 25*time.Millisecond {
				t.Fatalf("%s: a step takes %v", c.rule, cost()-before)
			}
		}
		violations := slices.DeleteFunc(r.Finish(), func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
		if len(violations) != int(c.violations) {
			t.Errorf("%s: %d violations, and not %d", c.rule, len(violations), c.violations)
		}
	}
}

func TestAPairThatLagsFoldsInTheTimeOfAStorm(t *testing.T) {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b], [c, d]]", sameChannel), core.Config{})
	play := func(steady, busy string, until, every int64) (violations int) {
		var seq uint64
		r.Verdicts = nil
		r.Save(burst(steady, new(uint64), 0, 4_000_000, 2, func(int64) int64 { return 1 }))
		for at := int64(0); at < until; at += 500 * every {
			r.Save(burst(busy, &seq, at, every, 500, func(n int64) int64 { return 1 + n%2 }))
		}
		return len(slices.DeleteFunc(r.Verdicts, func(v verdict.Verdict) bool { return v.Status != verdict.Violated }))
	}
	play("a", "b", 2_500_000, 4)
	r.Restore()
	if violations := play("c", "d", 1_000_000, 100); violations == 0 || violations > 20 {
		t.Errorf("5,000 violations have %d verdicts", violations)
	}
}

func TestAGroupWhoseMembersAllMatchIsJudgedInShortSteps(t *testing.T) {
	const members = 400
	r := coretest.NewRig(t, ruleOf("", "processes: ['p*'], over: pairs, when: a.ch == b.ch"), core.Config{})
	for i := range members {
		r.Put(burst(fmt.Sprint("p", i), new(uint64), 0, 10_000, 2, func(int64) int64 { return 1 }))
	}
	longest, violations := 0, 0
	for more := true; more; r.Verdicts = nil {
		more = r.Steps(1)
		longest, violations = max(longest, len(r.Verdicts)), violations+len(r.Verdicts)
	}
	if pairs := members * (members - 1) / 2; longest > pairs/2 || violations != pairs {
		t.Errorf("one step has %d of %d verdicts", longest, violations)
	}
}

// In the midst of a storm, b may hear of a's changes from a relay, whose own events come a second late.
func TestAStormBehindACandidateThatWaitsIsNotKept(t *testing.T) {
	r := coretest.NewRig(t, ruleOf("topology: [[a, b]]", sameChannel), core.Config{})
	var a, b uint64
	same := func(int64) int64 { return 1 }
	play := func(from, to int64) {
		for at := from; at < to; at += 5000 {
			r.Save(burst("a", &a, at, 10, 500, same), burst("b", &b, at+5, 10, 500, same))
		}
	}
	play(0, 700_000)
	at := coretest.T0 + 700*coretest.Ms
	state, _ := event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: 1}})
	save := func(process string, seq uint64, after int64, heard ...event.Stamp) {
		ev := event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: at + after, HLC: event.HLC{L: at, C: uint64(after)}, HasState: true, State: state, Received: heard}
		f := coretest.FrameOf(&ev)
		f.Measured = event.Measurement{N: 1, Arrived: at + after}
		f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -1000, Hi: 1000}}
		r.Save(f)
	}
	for range 300 {
		a, b, at = a+1, b+1, at+400_000
		save("a", a, 1)
		save("b", b, 3, event.Stamp{Stream: event.Stream{Process: "relay", Incarnation: 1}, Seq: 1})
	}
	play(821_000, 1_820_000)
	at = coretest.T0
	before := r.Work().Trials
	save("relay", 1, 2)
	if trials := r.Work().Trials - before; trials == 0 || trials > 5000 {
		t.Errorf("the 200,000 violations behind it take %d trials", trials)
	}
	if last := r.Verdicts[len(r.Verdicts)-1]; last.Status != verdict.Violated || last.To < label(1700) {
		t.Errorf("the newest verdict is %s, to %d", coretest.Tell(last), last.To)
	}
}
