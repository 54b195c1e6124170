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

// The same, but c's offset grows so wide that it allows the message, before or after sending it.
func TestAWideOffsetOfTheSenderAcquitsNoReceiver(t *testing.T) {
	for _, wideFrom := range []int64{1000, 2500} {
		for _, rest := range []string{"", ", for: 50ms"} {
			r := groupRig(t, "processes: [a, b, c], at_least: 2"+rest)
			for now := int64(400); now <= 5000; now += 100 {
				tells := offBy(0)
				if now >= wideFrom {
					tells = wideOffset
				}
				sent, hears := r.send("c", now, ch(0), tells), func(*event.Event) {}
				if now == 2000 {
					hears = heard(sent)
				}
				r.send("b", now, ch(between(4000, 4100, 1)(now)), offBy(0))
				r.send("a", now-299, ch(between(4300, 4400, 1)(now)), hears)
			}
			if r.finish(); len(r.certainties()) > 0 {
				t.Errorf("wide from %d ms%s:\n%s", wideFrom, rest, r.transcript())
			}
		}
	}
}

// a is 300 ms fast, which only its message to c shows. It holds 200 ms before b.
func TestAWideOffsetOfTheReceiverAcquitsNoSender(t *testing.T) {
	for _, wideFrom := range []int64{1000, 2500} {
		r := groupRig(t, anyTwoOfThree)
		for now := int64(400); now <= 5000; now += 100 {
			sent, parts := r.send("a", now+299, ch(between(3700, 3800, 1)(now))), []func(*event.Event){ch(0), offBy(0)}
			if now >= wideFrom {
				parts = append(parts, wideOffset)
			}
			if now == 2000 {
				parts = append(parts, heard(sent))
			}
			r.send("c", now, parts...)
			r.send("b", now, ch(between(4000, 4100, 1)(now)), offBy(0))
		}
		if r.finish(); len(r.certainties()) > 0 {
			t.Errorf("wide from %d ms:\n%s", wideFrom, r.transcript())
		}
	}
}

func wideOffset(ev *event.Event) {
	ev.HasOffset, ev.Offset = true, event.Range{Lo: -1000 * ms, Hi: 1000 * ms}
}

// c is measured 300 ms ahead and talks to a, whose bounds are good but 3 ms wide. a and b hold together.
func TestABadClockHidesNoViolationOfACoarselyMeasuredPartner(t *testing.T) {
	r := groupRig(t, anyTwoOfThree)
	for at := int64(0); at < 1000; at += 100 {
		sent, state := r.send("c", at+300, ch(0), measured(299_900, 300_100)), ch(between(400, 800, 1)(at))
		r.send("b", at, state, measured(-100, 100))
		r.send("a", at+1, state, measured(-1500, 1500), heard(sent))
	}
	r.finish()
	if r.expectNotClearAt(600); len(r.certainties()) == 0 {
		t.Errorf("no violation:\n%s", r.transcript())
	}
}
