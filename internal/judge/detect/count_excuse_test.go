package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// a is 300 ms slow, which only a message from c shows. It and b hold at equal readings, 200 ms apart.
func TestAClockExplainsNoMoreOfAnEarlyMessageThanItWasWrongThen(t *testing.T) {
	for _, fault := range []struct{ at, by int64 }{{1000, 8}, {2000, 8}, {1000, -100}, {2500, 400}} {
		for _, rest := range []string{"", ", for: 50ms"} {
			for _, offsets := range []bool{false, true} {
				r := groupRig(t, "processes: [a, b, c], at_least: 2"+rest)
				var ahead int64
				for now := int64(400); now <= 4000; now += 100 {
					tells := func(*event.Event) {}
					if now == fault.at {
						ahead, tells = fault.by, func(ev *event.Event) { ev.Step = fault.by * ms }
					}
					if offsets {
						tells = offBy(ahead)
					}
					sent, hears := r.send("c", now+ahead, ch(0), tells), func(*event.Event) {}
					if now == 2000 {
						hears = heard(sent)
					}
					r.send("b", now, ch(between(3000, 3100, 1)(now)))
					r.send("a", now-299, ch(between(3300, 3400, 1)(now)), hears)
				}
				if r.finish(); len(r.certainties()) > 0 {
					t.Errorf("%+v%s, offsets %v:\n%s", fault, rest, offsets, r.transcript())
				}
			}
		}
	}
}
