package detect_test

import (
	"testing"
	"time"
)

// A cluster may judge a gap as it passes, while `check` leaps over it. Both must give the same reasons.
func TestALongGapHasTheSameReasonsWhenItIsJudgedLater(t *testing.T) {
	skipIfShort(t)
	const source = "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: [a, b], when: a.ch == b.ch}\n"
	for name, c := range map[string]struct {
		fast func(at int64) bool
		want []string
	}{
		"skew in its middle": {
			func(at int64) bool { return at >= 5000 && at < 7000 },
			[]string{"clash clear 0-1000", "clash uncertain gap 1000-12000", "clash clear 12000-14000"},
		},
		"skew at both its ends": {
			func(at int64) bool { return at >= 800 && at < 3000 || at >= 9000 && at < 13_000 },
			[]string{"clash clear 0-700", "clash uncertain skew 700-2000", "clash uncertain gap 2000-12000", "clash uncertain skew 12000-13000", "clash clear 13000-14000"},
		},
		"skew in its first second": {
			func(at int64) bool { return at >= 1400 && at < 1700 },
			[]string{"clash clear 0-1000", "clash uncertain gap 1000-1300", "clash uncertain skew 1300-1700", "clash uncertain gap 1700-12000", "clash clear 12000-14000"},
		},
	} {
		for when, live := range map[string]bool{"as it passes": true, "later": false} {
			t.Run(name+", "+when, func(t *testing.T) {
				r, good := newRig(t, source), measured(-50, 50)
				r.send("a", 0, ch(1), good)
				r.send("a", 1000, good)
				r.send("b", 0, ch(2), good)
				if live {
					r.Retire("a")
				}
				for at := int64(100); at <= 14_000; at += 100 {
					if at == 12_000 {
						r.send("a", at, restarted, ch(1), good)
					}
					if c.fast(at) {
						r.send("b", at+20, measured(19_950, 20_050))
					} else {
						r.send("b", at, good)
					}
					r.Tick(100 * time.Millisecond)
				}
				r.send("a", 14_000, good)
				r.finish()
				r.expect(c.want...)
			})
		}
	}
}
