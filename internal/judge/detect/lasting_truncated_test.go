package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The gap with which a and b begin is long published when they first match. A large group has no pair for them until then.
func TestAnUnknownPastOutlastsALongFirstGap(t *testing.T) {
	t.Parallel()
	gap := func(ev *event.Event) { ev.Gap = true }
	for _, others := range []int{0, 300} {
		r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: ['*'], for: 1h, when: a.ch == b.ch}]")
		for at := int64(0); at <= 20_000; at += 500 {
			for i, name := range pairAnd(others)[:others] {
				r.offer(frameOf(r.draft(name, at, ch(int64(10+i)))))
			}
			for i, name := range []string{"a", "b"} {
				switch {
				case at >= 16_000:
					r.send(name, at, ch(int64(i)))
				case at >= 14_000:
					r.send(name, at, ch(0))
				case at >= 2000:
					r.send(name, at, gap)
				}
			}
			if r.pass(500 * time.Millisecond); at == 10_000 {
				r.restore()
			}
		}
		r.finish()
		r.expectAt(15_000, verdict.Uncertain)
		r.expectAt(17_000, verdict.Clear)
	}
}
