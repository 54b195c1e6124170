package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// resentStretches has wa sealed, and resend at 24 s, after a change of the rule. By turns, the two
// move between matching states from 5 s to 12 s, and from 13 s to 20 s.
func resentStretches(t *testing.T, group string, clock func(*event.Event)) *rig {
	const form = "epsilon: 5ms\nmax_silence: 3s\nrules: [{name: r, over: pairs, processes: %s, for: 3s, when: a.ch > %d && b.ch > 0}]"
	state := func(second int64) func(*event.Event) {
		if second < 5 || second == 12 || second >= 20 {
			return ch(0)
		}
		return ch(second)
	}
	r := newRig(t, fmt.Sprintf(form, group, 0))
	r.send("wa", 0, ch(0), clock)
	r.send("wb", 0, ch(0), clock)
	for second := int64(1); second < 36; second++ {
		switch r.send("wb", second*1000, state(second)); {
		case second == 22:
			r.apply(fmt.Sprintf(form, "[wa, wb]", 50), 22_500)
		case second == 24:
			r.send("wa", 500, restarted, ch(0), clock)
			for resent := int64(1); resent < 24; resent++ {
				r.send("wa", resent*1000+100, state(resent))
			}
		case second > 24:
			r.send("wa", second*1000)
		}
		r.pass(time.Second)
	}
	return r
}

func TestALateStretchOfAPairCoversAllItsTime(t *testing.T) {
	bug := knownbug.Open(t, "late-stretch-cut-short")
	for name, clock := range map[string]func(*event.Event){"bounded": offBy(0), "unmeasured": func(*event.Event) {}} {
		for _, group := range []string{"[wa, wb]", "['w*']"} {
			r := resentStretches(t, group, clock)
			for at := int64(250); at < 30_000; at += 500 {
				window, want := past.Window{Period: past.Between(t0+at*ms, t0+at*ms+1)}, 0
				if at > 5000 && at < 12_000 || at > 13_000 && at < 20_000 {
					want = 1
				}
				read := slices.DeleteFunc(slices.Concat(r.verdicts, r.earlier), func(v *verdict.Verdict) bool {
					return v.Status != verdict.Violated || !window.Covers(0, 0, v)
				})
				if len(read) < want {
					bug.Shows("%s %s: a read of %d ms has no violation", name, group, at)
				} else if len(read) > want {
					t.Fatalf("%s %s: a read of %d ms has %d violations, not %d:\n%s", name, group, at, len(read), want, r.transcript())
				}
			}
		}
	}
}
