package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// polled writes a run from a start in milliseconds. It holds for 100 ms at its start, in its middle and at its end.
// Its state is unknown for a moment at both ends, and mark goes on its first and last events.
func polled(process string, incarnation, start int, mark string) (trace string) {
	const held, free, gap = `,"state":{"held":true}`, `,"state":{"held":false}`, `,"gap":true`
	for i, e := range []struct {
		at   int
		says string
	}{{0, mark}, {100, gap}, {220, gap + held}, {320, free}, {400, held}, {500, free}, {600, held}, {700, ""}, {800, gap}, {900, mark + `,"last":true`}} {
		trace += fmt.Sprintf(`{"process":%q,"incarnation":%d,"seq":%d,"time":%d%s}`+"\n", process, incarnation, i+1, (start+e.at)*1e6, e.says)
	}
	return trace
}

func TestAStretchThatMayGoOnBeyondAStreamIsNotClear(t *testing.T) {
	const second = 60_000
	for _, c := range []struct {
		rule       string
		bystanders int
	}{
		{listed, 0}, {neighbours, 0}, {anyTwo, 0}, {`over: pairs, processes: ["*"], when: a.held && b.held`, 20}, {`over: pairs, processes: ["*"], when: a.held && b.held`, 300},
		{"over: all, processes: [a, b], when: p.held", 0}, {everyone, 0}, {"over: all, processes: [a, b], at_least: 2, when: p.held", 0},
		{`over: all, processes: ["*"], at_least: 2, when: p.held`, 0}, {`over: all, processes: ["*"], at_least: 2, when: p.held`, 3},
	} {
		set, err := rules.Parse([]byte("epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: r, for: 1h, "+c.rule+"}]"), "")
		if err != nil {
			t.Fatal(err)
		}
		for mark, lags := range map[string][]int{"": {0}, `,"gap":true`: {0, 1, 30}} {
			for _, lag := range lags {
				var trace string
				for i := range c.bystanders {
					trace += stream(fmt.Sprint("other", i), 0, second+1000, false, true)
				}
				trace += polled("a", 1, 0, mark) + polled("b", 1, lag, mark) + polled("a", 2, second, mark) + polled("b", 2, second+lag, mark)
				doubted := map[int64]bool{270: false, 450: false, 670: false, second + 270: false, second + 450: false, second + 670: false}
				_, err := RunShowing(t.Context(), set, strings.NewReader(trace), func(*verdict.Verdict) bool { return false }, func(v *verdict.Verdict) {
					for at := range doubted {
						doubted[at] = doubted[at] || v.Status == verdict.Uncertain && v.From <= at*1e6 && at*1e6 < v.To
					}
				})
				for at, got := range doubted {
					if err != nil || got != (mark != "" && at%second != 450) {
						t.Errorf("%v, mark %q, lag %d: at %d ms, uncertain is %t; %v", c, mark, lag, at, got, err)
					}
				}
			}
		}
	}
}

func TestAFirstStateAfterAGapMayBeOlderThanItsStream(t *testing.T) {
	trace := strings.ReplaceAll(changes("a", 1, true, 0, 100, 700)+changes("b", 1, true, 0, 100, 700), `"seq":1,`, `"seq":1,"gap":true,`)
	for _, rule := range []string{listed, anyTwo, everyone, "over: all, processes: [a, b], at_least: 2, when: p.held"} {
		if got := judge(t, "for: 1s, "+rule, trace); got != "[a b] gap from 0s to 100ms" {
			t.Errorf("%s: got %q", rule, got)
		}
	}
}
