package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// a and b both stop 2 ms before c starts. A late relay shows that one of them told c so.
func TestAWitnessIsReportedThoughALateRelayRulesOutAnotherOfItsMoment(t *testing.T) {
	for _, group := range []string{"[a, b, c]", "['?'], size: 3"} {
		for told, other := range map[string]string{"a": "b", "b": "a"} {
			r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: all, processes: "+group+", sum: p.ch, above: 2}]}")
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(1))
			r.send("c", 0, ch(0))
			r.send(other, 200, ch(0))
			relayed := r.draft("relay", 201, ch(0), heard(r.send(told, 200, ch(0))))
			r.send("c", 202, ch(2), heard(relayed))
			r.beat(900, "a", "b", "c")
			r.pass(7 * time.Second)
			r.save(relayed)
			r.pass(7 * time.Second)
			if r.expectAmong("possible 202 " + other + "/1 c/2"); len(r.certainties()) != 1 {
				t.Errorf("%s told c, and the verdicts are:\n%s", told, r.transcript())
			}
		}
	}
}

func TestALateRelayRepeatsNoViolationBetweenItsMessages(t *testing.T) {
	t.Parallel()
	const violations = 1100
	r := groupRig(t, "processes: [a, b], at_least: 2")
	handOver := func(at int64) *event.Event {
		relayed := r.draft("relay", at+1, ch(0), heard(r.send("a", at, ch(0))))
		r.send("b", at+2, ch(1), heard(relayed))
		r.send("b", at+100, ch(0))
		r.send("a", at+200, ch(1))
		return relayed
	}
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(0))
	first := handOver(100)
	for i := range int64(2 * violations) {
		r.post("b", 1000+10*i, ch(1-i%2))
	}
	second := handOver(25_000)
	r.beat(26_000, "a", "b")
	r.pass(7 * time.Second)
	r.offer(frameOf(first))
	r.save(second)
	if r.pass(7 * time.Second); len(r.certainties()) != violations {
		t.Errorf("%d violations got %d verdicts", violations, len(r.certainties()))
	}
}
