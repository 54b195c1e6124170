package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The old rule has been judged up to 600 when a change dated 200 comes. Only w0 and w1 ever clash.
func TestARuleThatAMissedChangeAddsIsJudgedOutOfHistory(t *testing.T) {
	t.Parallel()
	const old = "{name: old, over: pairs, processes: [w0, w1], when: a.ch == 99}"
	for _, added := range []string{
		"over: pairs, processes: [w0, w1], when: a.ch == b.ch",
		"over: pairs, processes: ['w*'], when: a.ch == b.ch",
		"over: all, processes: [w0, w1], when: p.ch == 1",
		"over: all, processes: ['w?'], size: 2, when: p.ch == 1",
	} {
		for _, others := range []int{0, 20} {
			t.Run(fmt.Sprint(added, others), func(t *testing.T) {
				r, everyone := newRig(t, "{epsilon: 5ms, rules: ["+old+"]}"), []string{"w0", "w1"}
				for i := range others {
					everyone = append(everyone, fmt.Sprint("w", 10+i))
					r.send(everyone[2+i], 0, ch(int64(10+i)))
				}
				r.send("w0", 0, ch(0))
				r.send("w1", 0, ch(1))
				for _, at := range []int64{100, 300} {
					r.send("w0", at, ch(1))
					r.send("w0", at+50, ch(0))
				}
				r.beat(600, everyone...)
				r.pass(time.Second)
				r.config.Rules = parse(t, "{epsilon: 5ms, rules: ["+old+", {name: r, "+added+"}]}")
				if from := r.SetMissedRules(r.config.Rules, t0+200*ms); from < t0+600*ms {
					t.Fatalf("the old rule had come only to %d", from-t0)
				}
				r.beat(900, everyone...)
				r.pass(6 * time.Second)
				if got := violationsOf(r); !slices.Equal(got, []string{"r proven 300 w0/4 w1/1"}) {
					t.Errorf("the violations are %q", got)
				}
			})
		}
	}
}
