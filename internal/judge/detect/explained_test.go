package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// One clock stands still for 1.2 s, and is stepped right at 3 s. Until arrivals excuse that step it counts as bad.
// In that time a message from a reaches b 50 ms early, because the other clock is wrong all along.
func TestAStepThatArrivalsExcuseExplainsNoMessage(t *testing.T) {
	t.Parallel()
	frozen := func(at int64) int64 { return until(3000, -min(max(at-1000, 0), 1200), 0)(at) }
	for name, c := range map[string]struct{ a, b func(at int64) int64 }{
		"the sender's":   {frozen, always(-50)},
		"the receiver's": {always(50), frozen},
		"none is early":  {frozen, always(0)},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				send := func(process string, fast func(int64) int64, at int64, parts ...func(*event.Event)) *event.Event {
					if by := fast(at) - fast(max(at-100, 0)); by > 50 {
						parts = append(parts, stepped(by))
					}
					return r.send(process, at+fast(at), append(parts, arrived(at+60))...)
				}
				for at := int64(0); at <= 7000; at += 100 {
					if sent := send("a", c.a, at, ch(1)); at == 3200 {
						send("b", c.b, at, ch(2), heard(sent))
					} else {
						send("b", c.b, at, ch(2))
					}
				}
				if r.finish(); c.a(0) == c.b(0) {
					r.expectAt(6000, verdict.Clear)
				} else {
					r.expectAt(6000, verdict.Uncertain)
				}
			})
		})
	}
}

func TestAStepBackEndsTheDoubtOfTheMessagesThatItExplains(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 3000; at += 100 {
			fast := from(1000, 400)(at) - from(1500, 400)(at)
			step := map[int64]int64{1000: 400, 1500: -400}[at]
			if sent := r.send("a", at+fast, ch(1), stepped(step), arrived(at+1)); at == 1200 {
				r.send("b", at, ch(2), heard(sent), arrived(at+1))
			} else {
				r.send("b", at, ch(2), arrived(at+1))
			}
		}
		r.finish()
		r.expectAt(1400, verdict.Uncertain)
		r.expectAt(1600, verdict.Clear)
	})
}
