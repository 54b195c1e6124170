package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// keyring returns a state with so many keys, of which only the last may repeat another.
func keyring(t *testing.T, first, keys int64, repeats bool) event.State {
	var list event.ListBuilder
	for n := range keys {
		if repeats && n == keys-1 {
			n--
		}
		if err := list.Add(event.Value{Kind: event.Int, Bits: uint64(first + n)}); err != nil {
			t.Fatal(err)
		}
	}
	state, err := event.NewState(event.Field{Name: "k", Value: list.Value()})
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// The text of such a rule looks cheap. What it costs is in the lists of the states.
func TestALoopOverAStatesListIsPaidFromItsRulesShare(t *testing.T) {
	const twice = "p.k.exists(x, p.k.filter(y, y == x).size() > 1)"
	for _, form := range []string{"when: '" + twice + "'", "at_least: 2, when: '" + twice + "'", "sum: '" + twice + " ? 1 : 0', above: 1"} {
		r := coretest.NewRig(t, ruleOf("", "processes: [a, b], over: all, "+form), core.Config{})
		const entries, each, repeatsFrom = 20, 10, 15
		for entry := range int64(entries) {
			for _, name := range []string{"a", "b"} {
				var e event.Encoder
				for n := entry * each; n < (entry+1)*each; n++ {
					e.Add(&event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: uint64(n + 1), Time: label(n), HasState: true, State: keyring(t, n, 100, entry >= repeatsFrom)})
				}
				r.Put(e.Cut(nil))
			}
			r.Tick(each * time.Millisecond)
			r.Steps(1)
		}
		paid, slow := time.Duration(r.Work().Evaluating), r.Survey(core.Query{}).Paces[0].Slow
		r.Settle()
		if all := time.Duration(r.Work().Evaluating); all <= 2*paid || !slow {
			t.Errorf("%s: the steps that followed frames took %v of %v, and slow is %t", form, paid, all, slow)
		}
		if !slices.ContainsFunc(r.Verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated }) {
			t.Errorf("%s: no violation in %v", form, spellAll(r.Verdicts))
		}
	}
}
