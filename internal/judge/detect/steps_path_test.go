package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAPathThatRecoversUndoesNoSmallSteps(t *testing.T) {
	t.Parallel()
	far := always(10_000)
	for when, delay := range map[string]func(int64) int64{
		"before the steps": between(500, 124_000, 6000),
		"amid the steps":   between(30_000, 90_000, 8000),
		"after the steps":  between(111_000, 124_000, 30_000),
	} {
		slowed := sum(far, delay)
		for name, d := range map[string]duet{
			"replies slow":               {b: voice{fast: stairs(10_000, 900, 11), out: far, back: slowed}, want: "uncertain"},
			"frames slow":                {b: voice{fast: stairs(10_000, -900, 11), out: slowed, back: far}, reversed: true, want: "uncertain"},
			"both slow":                  {b: voice{fast: stairs(10_000, 900, 11), out: slowed, back: slowed}, want: "uncertain"},
			"later undone, replies slow": {b: voice{fast: sum(stairs(10_000, 900, 11), from(125_000, -9900)), out: far, back: slowed}, want: "possible"},
		} {
			d.a.back, d.b.steps, d.overlap, d.every, d.handover = always(100), true, 1, 500, 128_000
			t.Run(name+" "+when, d.play)
		}
	}
}

func TestStepsThatUndoDriftDoNotAddUpOnAPathThatKeepsChanging(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 300_000; at += 500 {
			// It loses 3 ms a minute, and its replies are 8 ms slower in every other 23 s.
			fast, back := -at%60_000/20, 10_000+at/23_000%2*8000
			r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
			r.offer(frameOf(r.draft("b", at, ch(2), measured(fast-10_000, fast+back), func(ev *event.Event) {
				if ev.Time += fast * us; at > 0 && fast == 0 {
					ev.Step = 3 * ms
				}
			})))
		}
		r.finish()
		for _, v := range r.verdicts {
			if v.Status.String() != "clear" {
				r.Fatalf("verdicts:\n%s", r.transcript())
			}
		}
	})
}
