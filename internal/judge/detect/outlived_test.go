package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a and b match from 300 to 1400 ms, and the rules change at 700. Only afterwards does a return from being retired.
func TestALateViolationLastsOnlyWhileItsRuleDoes(t *testing.T) {
	const pairs, all = "over: pairs, when: a.ch > 0 && b.ch > 0", "over: all, when: p.ch > 0"
	for _, rule := range []string{pairs, all, all + ", at_least: 2", pairs + ", for: 100ms", all + ", for: 100ms"} {
		first := "epsilon: 5ms\nrules: [{name: r, processes: [a, b], " + rule + "}]"
		for next, end := range map[string]int64{
			unrelated:                                     700,
			strings.ReplaceAll(first, "> 0", "> 5"):       700,
			strings.ReplaceAll(first, "[a, b]", "[b, c]"): 700,
			strings.ReplaceAll(first, "> 0", ">= 1"):      1400,
			strings.ReplaceAll(first, "[a, b]", "[b, a]"): 1400,
		} {
			r := newRig(t, first)
			r.send("a", 0, ch(0))
			r.send("b", 0, ch(0))
			r.Retire("a")
			r.send("b", 300, ch(1))
			r.apply(next, 700)
			r.send("b", 1400, ch(0))
			r.beat(2000, "b")
			r.pass(time.Second)
			for _, ev := range []*event.Event{r.draft("a", 100, restarted, ch(0)), r.draft("a", 300, ch(1)), r.draft("a", 1400, ch(0)), r.draft("a", 2000)} {
				r.offer(frameOf(ev))
			}
			r.finish()
			for at := int64(350); at < 2000; at += 100 {
				if got := r.showsViolatedAt(t0 + at*ms); got != (at < end) {
					t.Errorf("%s, then %s: violated at %d ms: %t\n%s", first, next, at, got, r.transcript())
					break
				}
			}
		}
	}
}

// showsViolatedAt reports whether readers take any violation to cover a time.
func (r *rig) showsViolatedAt(at int64) bool {
	all := slices.Concat(r.earlier, r.verdicts)
	for i, v := range all {
		ends := func(next *verdict.Verdict) bool { return next.Rule == v.Rule && next.From <= at }
		if v.Status == verdict.Violated && (past.Extent(v).Meets(past.Instant(at)) || !past.Late(v) && v.From <= at && !slices.ContainsFunc(all[i+1:], ends)) {
			return true
		}
	}
	return false
}

func TestAViolationDoesNotGoOnOnceItsProcessesHaveClosed(t *testing.T) {
	for _, rule := range []string{"over: pairs, when: a.ch == b.ch", "over: all, when: p.ch == 1"} {
		r := newRig(t, "epsilon: 5ms\nrules: [{name: r, processes: [a, b], "+rule+"}]")
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(1))
		r.beat(500, "a", "b")
		r.pass(time.Second)
		if f := r.Frontiers()[0]; !f.Ongoing {
			t.Errorf("%s: while they run, the frontier is %+v", rule, f)
		}
		r.send("a", 900, ends)
		r.send("b", 900, ends)
		r.pass(time.Second)
		if f := r.Frontiers()[0]; f.Ongoing || f.ViolatedTo != t0+900*ms {
			t.Errorf("%s: once they have closed, the frontier is %+v", rule, f)
		}
	}
}

// At 1000 ms a and b change together, and either may have gone first. The stretch surely holds only from then.
func TestALateStretchSaysHowLongItSurelyHeld(t *testing.T) {
	// Each has the states of a and of b from 300 and from 1000 ms.
	for rule, states := range map[string][2][2]int64{
		"over: pairs, when: a.ch > 0 && a.ch == b.ch": {{1, 2}, {1, 2}},
		"over: all, at_least: 1, when: p.ch == 1":     {{0, 1}, {1, 0}},
	} {
		r := newRig(t, "epsilon: 5ms\nrules: [{name: r, processes: [a, b], for: 2s, "+rule+"}]")
		r.send("a", 0, ch(0))
		r.send("b", 0, ch(0))
		r.Retire("a")
		for _, process := range []string{"b", "a"} {
			r.offer(frameOf(r.draft(process, 100, restarted, ch(0))))
			for i, at := range []int64{300, 1000} {
				r.offer(frameOf(r.draft(process, at, ch(states[process[0]-'a'][i]))))
			}
			r.offer(frameOf(r.draft(process, 5000, ch(0))))
			r.beat(9000, process)
			r.pass(6 * time.Second)
		}
		r.pass(10 * time.Second)
		r.finish()
		i := slices.IndexFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Proven && past.Late(v) })
		if i < 0 {
			t.Fatalf("%s: no late proof:\n%s", rule, r.transcript())
		}
		if held := r.verdicts[i].Held; held.Lo < t0+1000*ms || held.Width() < 1900*ms {
			t.Errorf("%s: it surely held for %v:\n%s", rule, held, r.transcript())
		}
	}
}

// a and b match from 300 to 3000 ms. a is retired, and returns at 2000, so the violation is the pair's own.
func TestAPairsViolationThatOutlastsAGapIsKnownFromItsStart(t *testing.T) {
	exact := func(ev *event.Event) { ev.HasOffset = true }
	for _, rule := range []string{"processes: [a, b]", "processes: [a, b], for: 100ms"} {
		first := "epsilon: 5ms\nrules: [{name: r, over: pairs, when: a.ch > 0 && b.ch > 0, " + rule + "}]"
		for _, next := range []string{first, strings.ReplaceAll(first, "> 0", ">= 1")} {
			r := newRig(t, first)
			r.send("a", 0, ch(0), exact)
			r.send("b", 0, ch(0), exact)
			r.Retire("a")
			r.send("b", 300, ch(1))
			r.apply(next, 700)
			r.beat(2000, "b")
			r.pass(time.Second)
			for _, ev := range []*event.Event{r.draft("a", 100, restarted, ch(0), exact), r.draft("a", 300, ch(1)), r.draft("a", 2000)} {
				r.offer(frameOf(ev))
			}
			r.beat(2500, "a", "b")
			r.send("a", 3000, ch(0))
			r.beat(4000, "a", "b")
			r.finish()
			for at := int64(50); at < 4000; at += 100 {
				if got := r.showsViolatedAt(t0 + at*ms); got != (300 < at && at < 3000) {
					t.Errorf("%s, then %s: violated at %d ms: %t\n%s", first, next, at, got, r.transcript())
					break
				}
			}
		}
	}
}
