package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// stretchOverGapEnd has a sealed, and resend at 12 s. It holds with b from 8 s to an end, while b moves between matching states.
// The rule may be changed to another at 12.5 s.
func stretchOverGapEnd(t *testing.T, end int64, changedTo string) (violations []int64) {
	const source = "epsilon: 5ms\nmax_silence: 3s\nrules: [{name: r, over: pairs, processes: [a, b], for: 5s, when: a.ch > 0 && b.ch > 0}]"
	r := newRig(t, source)
	r.send("a", 0, ch(0), offBy(0))
	r.send("b", 0, ch(0), offBy(0))
	for at := int64(500); at <= 25_000; at += 500 {
		channel := 1 + at/500%2
		if at < 8000 || at >= end {
			channel = 0
		}
		if r.send("b", at, ch(channel)); at == 12_000 {
			r.send("a", 2000, restarted, ch(0), offBy(0))
			r.send("a", 8000, ch(1))
		}
		if at >= 12_000 {
			r.send("a", at)
		}
		if r.pass(500 * time.Millisecond); at == 12_000 && changedTo != "" {
			r.config.Rules = parse(t, strings.Replace(source, "b.ch > 0", changedTo, 1))
			r.SetRules(r.config.Rules, t0+12_500*ms)
		}
	}
	for _, v := range r.verdicts {
		if v.Status == verdict.Violated {
			violations = append(violations, (v.From-t0)/ms)
		}
	}
	return violations
}

func TestAPairsStretchOverTheEndOfASealsGapIsReported(t *testing.T) {
	for _, c := range []struct {
		end             int64
		changedTo, want string
	}{
		{16_000, "", "[8000]"},
		{13_500, "", "[8000]"},
		{12_500, "", "[]"},
		{16_000, "b.ch > 0", "[8000]"},
		{16_000, "b.ch > 5", "[]"},
	} {
		if got := fmt.Sprint(stretchOverGapEnd(t, c.end, c.changedTo)); got != c.want {
			t.Errorf("to %d ms, with a change to %q: violations from %s, want %s", c.end, c.changedTo, got, c.want)
		}
	}
}
