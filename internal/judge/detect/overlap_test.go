package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestTimeThatTwoRunsOfANameBothReportIsAGap(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{
		"processes: [w-a, w-b], over: pairs, when: a.ch == b.ch",
		"processes: ['w-*'], over: pairs, when: a.ch == b.ch",
		"processes: ['*'], over: pairs, when: a.ch == b.ch",
		"processes: ['w-*'], over: all, size: 2, when: p.ch == 7",
	} {
		for _, fate := range []string{"closes", "crashes", "lives"} {
			t.Run(rule+" "+fate, func(t *testing.T) { overlapRuns(t, rule, fate) })
		}
	}
}

// overlapRuns has a late run of w-a report a clash in the time of an earlier one, which has the given fate.
func overlapRuns(t *testing.T, rule, fate string) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, "+rule+"}\n")
	others := []string{"w-b"}
	r.send("w-a", 0, ch(1))
	r.send("w-b", 0, ch(7))
	for i := 0; i < 40 && strings.Contains(rule, "'*'"); i++ {
		others = append(others, fmt.Sprint("x-", i))
		r.send(others[i+1], 0, ch(int64(100+i)))
	}
	goOn := func(from, to int64, more ...string) {
		for at := from; at <= to; at += 1000 {
			r.beat(at, slices.Concat(others, more)...)
			r.pass(time.Second)
		}
	}
	if goOn(1000, 9000, "w-a"); fate == "closes" {
		r.send("w-a", 9100, ends)
		goOn(10000, 17000)
	}
	r.send("w-a", 2000, restarted, ch(7))
	if r.send("w-a", 4000, ch(1)); fate == "lives" {
		r.Contest("w-a", time.Second)
	}
	goOn(18000, 26000, "w-a")
	r.finish()
	gaps, clearAgain := 0, false
	for _, v := range r.verdicts {
		if slices.Equal(v.Processes, []string{"w-a", "w-b"}) && v.Reason == verdict.Gap && v.From < t0+4000*ms {
			if gaps++; v.From != t0+2000*ms || v.To < t0+4000*ms {
				t.Errorf("a gap from %d to %d ms", (v.From-t0)/ms, (v.To-t0)/ms)
			}
		}
		clearAgain = clearAgain || v.Status == verdict.Clear && v.To > t0+25000*ms
	}
	if gaps != 1 || !clearAgain {
		t.Errorf("%d gaps cover the clash:\n%s", gaps, r.transcript())
	}
}
