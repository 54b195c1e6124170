package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// The measured c shows that a's clock is out, and leaves. An export begins at 11 s, before or after a timely message ends that doubt.
func TestAnExportKeepsTheDoubtThatALeaverShowed(t *testing.T) {
	t.Parallel()
	for _, out := range []int64{-300, 300} {
		for timelyAt, alarms := range map[int64]bool{0: false, 10_500: true, 20_000: false} {
			home, r, from, to := groupRig(t, "processes: ['?']"), groupRig(t, "processes: ['?'], at_least: 2"), "a", "b"
			if home.leaveAfterShowing(out, measured(-100, 100)); out < 0 {
				from, to = to, from
			}
			timely := func(at int64) {
				if at == timelyAt {
					home.send(to, at+1, heard(home.send(from, at)))
				}
			}
			home.idle(3000)
			timely(10_500)
			firsts := []*event.Event{home.send("a", 11_000, ch(2)), home.send("b", 11_000, ch(2))}
			home.idle(12_000)
			timely(20_000)
			home.idle(21_000)
			for _, first := range firsts {
				r.joinExport(home, first)
			}
			if r.alarmsAtEqualReadings(13_000) != alarms {
				t.Errorf("%d ms out, with a timely message at %d:\n%s", out, timelyAt, r.transcript())
			}
		}
	}
}
