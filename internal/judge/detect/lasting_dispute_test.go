package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a is 7 ms fast until 500 ms, and bounds are 10 ms wide. Its message at 100 ms is prompt, and those at 200 and 600 ms are slow.
func TestASlowMessageEndsNoDoubtWhileCoarseBoundsStayWhereTheyWere(t *testing.T) {
	t.Parallel()
	for name, lopsided := range map[string]int64{"even paths": 0, "a lopsided path": 6} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				for at := int64(0); at <= 800; at += 50 {
					fast := min(max(550-at, 0)/25, 7)
					a, b := []func(*event.Event){around(fast+lopsided, 5000+lopsided*1000)}, []func(*event.Event){around(0, 5000)}
					if at == 0 {
						a, b = append(a, ch(1)), append(b, ch(2))
					}
					sent := r.send("a", at+fast, a...)
					if at == 100 || at == 200 || at == 600 {
						b = append(b, heard(sent))
					}
					r.send("b", at+from(150, 20)(at), b...)
				}
				r.finish()
				for at, want := range map[int64]verdict.Status{300: verdict.Uncertain, 700: verdict.Clear} {
					if got := (duet{handover: at}).outcome(r); got != want.String() {
						r.Errorf("at %d ms it is %s, want %s:\n%s", at, got, want, r.transcript())
					}
				}
			})
		})
	}
}

// a is 11 ms fast. Its bounds show that until 200 ms, and then reach 2 ms lower.
func TestAnEarlyMessageStillCountsOnceBoundsAreTooWideToShowItsSkew(t *testing.T) {
	t.Parallel()
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 500; at += 50 {
			a, b := []func(*event.Event){measured(8300-from(200, 2000)(at), 13_700)}, []func(*event.Event){around(0, 2700)}
			if at == 0 {
				a, b = append(a, ch(1)), append(b, ch(2))
			}
			if sent := r.send("a", at+11, a...); at == 100 {
				b = append(b, heard(sent))
			}
			r.send("b", at, b...)
		}
		if r.finish(); (duet{handover: 400}).outcome(r) != "uncertain" {
			r.Errorf("the skewed time is judged:\n%s", r.transcript())
		}
	})
}

// a is 5.4 ms fast all along. Its prompt message shows that, and wide frames then move its bounds' middle by a millisecond.
func TestSkewJustOverEpsilonStaysInDoubtAfterASlowMessage(t *testing.T) {
	t.Parallel()
	bug, r := knownbug.Open(t, "slow-message-ends-doubt"), newRig(t, clash)
	fast := func(ev *event.Event) { ev.Time += 400_000 }
	for at := int64(0); at <= 800; at += 50 {
		a, b := []func(*event.Event){fast, measured(400-from(150, 2000)(at), 10_400-from(150, 1000)(at))}, []func(*event.Event){around(0, 5000)}
		if at == 0 {
			a, b = append(a, ch(1)), append(b, ch(2))
		}
		if sent := r.send("a", at+5, a...); at == 100 || at == 200 {
			b = append(b, heard(sent))
		}
		r.send("b", at+from(150, 20)(at), b...)
	}
	r.finish()
	r.expectAt(130, verdict.Uncertain)
	if (duet{handover: 500}).outcome(r) == "clear" {
		bug.Shows("the clocks are over epsilon apart, and the time is clear")
	}
}
