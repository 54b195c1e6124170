package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// forEachLastingRule gives a rig for each way to ask that a and b both hold channel 1 for 9 s.
func forEachLastingRule(t *testing.T, test func(*rig)) {
	t.Helper()
	for _, form := range []string{"over: pairs, when: a.ch == b.ch", "over: all, when: p.ch == 1", "over: all, at_least: 2, when: p.ch == 1"} {
		for _, group := range []string{"[a, b]", "['?']"} {
			t.Run(form+group, func(t *testing.T) {
				test(newRig(t, "{epsilon: 5ms, rules: [{name: r, for: 9s, processes: "+group+", "+form+"}]}"))
			})
		}
	}
}

func (r *rig) expectNoClearWithin(from, to int64) {
	r.Helper()
	for _, v := range r.verdicts {
		if v.Status == verdict.Clear && min(v.To, t0+to*ms) > max(v.From, t0+from*ms)+1 {
			r.Fatalf("the condition held from %d to %d:\n%s", from, to, r.transcript())
		}
	}
}

func TestAStretchThatGoesOnThroughASealIsNotClear(t *testing.T) {
	t.Parallel()
	for _, sealed := range [][]string{{"a"}, {"a", "b"}} {
		for _, back := range []int64{6100, 7000, 11_000} {
			for _, wait := range []time.Duration{0, 6 * time.Second} {
				forEachLastingRule(t, func(r *rig) {
					r.send("a", 0, ch(1))
					r.send("b", 0, ch(2))
					r.send("b", 100, ch(1))
					r.beat(6000, "a", "b")
					for _, process := range sealed {
						r.Retire(process)
					}
					if len(sealed) == 1 {
						r.send("b", back-50)
					}
					r.pass(wait)
					for _, process := range sealed {
						r.send(process, back, restarted, ch(1))
					}
					r.send("b", 12_000, ch(2))
					r.beat(13_000, "a", "b")
					r.pass(7 * time.Second)
					r.expectNoClearWithin(100, 6000)
					r.expectNoClearWithin(back, 12_000)
				})
			}
		}
	}
}

func TestAStretchThatATraceCutsOffIsNotClearOnBoundedClocks(t *testing.T) {
	t.Parallel()
	bounded := func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -1000, Hi: 1000} }
	for _, ragged := range []int64{0, 2, 12, 200} {
		forEachLastingRule(t, func(r *rig) {
			r.send("a", 0, ch(1), bounded)
			r.send("b", 0, ch(2), bounded)
			r.send("b", 100, ch(1))
			r.send("a", 700)
			r.send("b", 700+ragged)
			r.finish()
			r.expectNoClearWithin(100, 700)
		})
	}
}

func TestAStretchWhoseStartABacktestLacksIsNotClear(t *testing.T) {
	t.Parallel()
	forEachLastingRule(t, func(r *rig) {
		r.config.Trace = true
		r.restore()
		home := newRig(t, clash)
		home.send("a", 0, ch(1))
		home.send("b", 0, ch(1))
		a, b := copyProcessLater(home, r, "a", 8000), copyProcessLater(home, r, "b", 8001)
		b(12_000, ch(2))
		a(13_000)
		b(13_000)
		r.finish()
		r.expectNoClearWithin(8001, 12_000)
	})
}
