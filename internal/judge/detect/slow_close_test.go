package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a's frames take 100 ms from 1 s on. It closes at 3 s, and its next run shares b's channel from 3.02 to 3.04 s.
func TestACloseOnASlowedPathClearsNothingOfTheNextRun(t *testing.T) {
	t.Parallel()
	slowed := until(1000, 100, 100_000)
	for name, c := range map[string]struct {
		out     func(int64) int64
		unacked uint64
		doubted bool
	}{
		"it slows in two stages":    {out: sum(slowed, between(900, 1000, 3000))},
		"it slows further":          {out: sum(slowed, from(2500, 10_000))},
		"the last frame is later":   {out: sum(slowed, from(3000, 10_000)), doubted: true},
		"frames are under way, too": {out: sum(slowed, from(2700, 10_000)), unacked: 2, doubted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, clash)
			for at := int64(0); at <= 3000; at += 100 {
				r.send("a", at, ch(1), measured(-c.out(at), 100), arrived(at+c.out(at)/1000), func(ev *event.Event) {
					ev.Last, ev.Measured.Acked = at == 3000, max(ev.Measured.Acked, c.unacked)-c.unacked
					ev.HasState = !ev.Last
				})
				r.send("b", at, ch(2), around(0, 100), arrived(at))
			}
			r.send("a", 3010, restarted, ch(1), arrived(3200))
			for i, at := range []int64{3020, 3040, 3200, 3400} {
				r.send("a", at, ch(int64(2+i)), arrived(at+200))
				r.send("b", at, around(0, 100), arrived(at))
			}
			if r.finish(); slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated }) {
				return
			}
			if r.expectAt(3030, verdict.Uncertain); !c.doubted {
				r.Fatalf("the violation is not reported:\n%s", r.transcript())
			}
		})
	}
}
