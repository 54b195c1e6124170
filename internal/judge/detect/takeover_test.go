package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestATakeoverWaitsForAnOlderHolderThatPostsRarely(t *testing.T) {
	const quick, slow = 100 * time.Millisecond, 2 * time.Second
	for _, pauses := range [][]time.Duration{{slow}, {slow, quick}, {quick, quick}} {
		rare := pauses[0] == slow
		forBoth(t, func(r *rig) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(2))
			if r.pass(pauses[0]); len(pauses) > 1 {
				r.beat(50, "a")
				r.pass(pauses[1])
			}
			r.beat(100, "a", "b")
			r.send("a", 110, restarted, ch(1))
			r.beat(400, "a", "b")
			r.pass(2 * time.Second)
			r.Contest("a", time.Second)
			r.pass(3 * time.Second)
			r.beat(2000, "a", "b")
			if r.pass(3 * time.Second); rare {
				r.expect("clash clear 0-100", "clash uncertain gap 100-1400", "clash clear 1400-2000")
			} else {
				r.expect("clash clear 0-100", "clash uncertain gap 100-110", "clash clear 110-400", "clash/via/a uncertain gap 110-400", "clash uncertain gap 400-1400", "clash clear 1400-2000")
			}
		})
	}
}

func TestAnOlderHolderThatIsHeardLateMakesAGapBackToTheTakeover(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for rule, predicates := range map[string]int{"over: pairs, when: a.ch == b.ch": 40, "over: all, size: 41, when: p.ch == 7": 1} {
		r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, processes: ['w-*'], "+rule+"}\n")
		all := make([]string, 41)
		for i := range all {
			all[i] = fmt.Sprint("w-", i)
			r.send(all[i], 0, ch(int64(100+i)))
		}
		goOn := func(from, to int64) {
			for at := from; at <= to; at += 500 {
				r.beat(at, all...)
				r.pass(500 * time.Millisecond)
			}
		}
		goOn(500, 1000)
		r.send("w-0", 1100, restarted, ch(100))
		goOn(1500, 9000)
		for range 2 {
			r.Contest("w-0", time.Second)
		}
		goOn(9500, 12000)
		r.finish()
		doubtedTo := map[string]int64{}
		for _, v := range r.verdicts {
			if key := strings.Join(v.Processes, " "); v.Rule == "clash/via/w-0" {
				if v.Reason != verdict.Gap || v.From != t0+1100*ms || doubtedTo[key] != 0 {
					t.Errorf("%s has a %s from %d ms", key, v.Reason, (v.From-t0)/ms)
				}
				doubtedTo[key] = v.To
			}
		}
		if len(doubtedTo) != predicates {
			t.Errorf("%d of %d predicates have the gap", len(doubtedTo), predicates)
		}
		for _, v := range r.verdicts {
			if to, doubted := doubtedTo[strings.Join(v.Processes, " ")]; doubted && v.Status == verdict.Clear && v.To > to && v.From < t0+10000*ms {
				t.Errorf("%v is clear from %d to %d ms", v.Processes, (v.From-t0)/ms, (v.To-t0)/ms)
			}
		}
	}
}

func TestAnOlderHolderThatIsHeardLateMakesAGapInPairsThatHaveEnded(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, size := range []int{4, 41} {
		r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, processes: ['w-*'], over: pairs, when: a.ch == b.ch}\n")
		all := make([]string, size)
		for i := range all {
			all[i] = fmt.Sprint("w-", i)
			r.send(all[i], 0, ch(int64(100+i)))
		}
		goOn := func(from, to int64) {
			for at := from; at <= to; at += 500 {
				r.beat(at, all...)
				r.pass(500 * time.Millisecond)
			}
		}
		// One leaves before the takeover, and one after it.
		leave := func(name string, at int64) {
			r.send(name, at, ends)
			all = slices.DeleteFunc(all, func(other string) bool { return other == name })
		}
		leave("w-1", 400)
		goOn(500, 1000)
		r.send("w-0", 1100, restarted, ch(100))
		goOn(1500, 4000)
		leave("w-2", 4200)
		goOn(4500, 12000)
		for range 2 {
			r.Contest("w-0", time.Second)
		}
		goOn(12500, 15000)
		r.finish()
		var got []string
		for _, v := range r.verdicts {
			if v.Rule == "clash/via/w-0" && !slices.Contains(all, v.Processes[1]) {
				got = append(got, fmt.Sprint(v.Processes, v.Reason, (v.From-t0)/ms, (v.To-t0)/ms))
			}
		}
		if want := "[w-0 w-2] gap 1100 4200"; !slices.Equal(got, []string{want}) {
			t.Errorf("of %d, those that have left have %q, want %q", size, got, want)
		}
	}
}
