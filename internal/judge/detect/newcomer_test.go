package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAPredicateThatBeginsLaterSeesAStateThatOpenedOnABadClock(t *testing.T) {
	for _, over := range []string{"pairs, when: a.ch == b.ch", "all, size: 2, when: p.ch == 7"} {
		source := "epsilon: 5ms\nrules:\n  - {name: clash, processes: ['*'], over: " + over + "}\n"
		for _, joins := range []bool{false, true} {
			t.Run(fmt.Sprint(over, joins), func(t *testing.T) {
				r, good := newRig(t, source), around(0, 50)
				r.send("a", 0, ch(1), good)
				if !joins {
					r.send("b", 0, ch(2), good)
				}
				r.send("a", 20_100, stepped(20_000), around(20_000, 50))
				r.send("a", 20_200, ch(7), around(20_000, 50))
				r.send("a", 300, stepped(-20_000), good)
				r.send("a", 610, good)
				r.send("a", 620, good)
				r.send("b", 650, ch(2), good)
				if !joins {
					r.apply(strings.Replace(source, "5ms", "6ms", 1), 660)
				}
				r.send("a", 670, good)
				r.send("b", 670, ch(7), good)
				r.send("b", 700, ch(2), good)
				r.send("a", 800, good)
				r.send("b", 800, good)
				r.pass(6 * time.Second)
				if got := r.transcript(); !strings.Contains(got, "clash proven 670") {
					t.Errorf("verdicts:\n%s", got)
				}
			})
		}
	}
}
