package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// a is 300 ms slow, which only a message from c shows. c then falls as far behind for a while, and may write again.
// In that while and after it, a and b hold once at equal readings, and once together.
func TestASenderThatFallsBehindTooAcquitsNoSlowReceiver(t *testing.T) {
	for _, form := range []string{anyTwoOfThree, anyTwoOfThree + ", for: 50ms", "processes: [a, b, c], sum: p.ch, above: 1"} {
		for _, again := range []int64{0, 1500} {
			r := groupRig(t, form)
			for now := int64(400); now <= 6000; now += 100 {
				behind := between(1200, 3500, 300)(now)
				sent, hears := r.send("c", now-behind, ch(0), offBy(-behind)), func(*event.Event) {}
				if now == 1000 || now == again {
					hears = heard(sent)
				}
				together := between(2700, 2800, 1)(now % 3000)
				r.send("b", now, ch(between(2000, 2100, 1)(now%3000)+together))
				r.send("a", now-299, ch(between(2300, 2400, 1)(now%3000)+together), hears)
			}
			r.finish()
			if r.expectNoClearWithin(1000, 5800); len(r.certainties()) > 0 {
				t.Errorf("%s, with a message at %d:\n%s", form, again, r.transcript())
			}
		}
	}
}

// c is measured, so its message shows that a is 300 ms slow. It then leaves. a and b hold at equal readings.
func TestASenderThatLeavesAcquitsNoSlowReceiver(t *testing.T) {
	r := groupRig(t, "processes: ['?'], at_least: 2")
	r.send("a", 100, ch(0))
	r.send("b", 400, ch(0))
	r.send("c", 400, ch(0), measured(-100, 100))
	r.send("a", 701, heard(r.send("c", 1000, measured(-100, 100))))
	r.send("c", 1500, ends, measured(-100, 100))
	for _, process := range []string{"a", "b"} {
		r.send(process, 3000, ch(1))
		r.send(process, 3100, ch(0))
	}
	if r.finish(); len(r.certainties()) > 0 {
		t.Errorf("states that never met:\n%s", r.transcript())
	}
}

// c starts 300 ms out, talks with a and b, and is stepped right. Their clocks are good, and they then hold together.
func TestAClockThatIsSteppedRightLeavesNoDoubtOnItsPartners(t *testing.T) {
	play := func(wrong int64, arrivals bool) {
		r, last := groupRig(t, anyTwoOfThree), map[string]*event.Event{}
		for now := int64(400); now <= 6000; now += 100 {
			for i, process := range []string{"a", "b", "c"} {
				at, parts := now+int64(i), []func(*event.Event){ch(between(5000, 5500, 1)(now))}
				if process == "c" {
					at, parts = at+between(400, 2000, wrong)(now), append(parts, ch(0), stepped(between(2000, 2100, -wrong)(now)))
				} else if !arrivals {
					parts = append(parts, offBy(0))
				}
				for _, other := range []string{"a", "b", "c"} {
					if other != process && last[other] != nil {
						parts = append(parts, heard(last[other]))
					}
				}
				if last[process] = r.draft(process, at, parts...); arrivals {
					last[process].Measured.Arrived = t0 + (now+3)*ms
				}
				r.save(last[process])
			}
		}
		if r.finish(); len(r.certainties()) == 0 {
			t.Errorf("%d ms out, with arrivals: %t\n%s", wrong, arrivals, r.transcript())
		}
	}
	for _, wrong := range []int64{-300, 300} {
		play(wrong, true)
		play(wrong, false)
	}
}
