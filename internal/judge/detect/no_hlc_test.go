package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func withoutHLC(ev *event.Event) *event.Event {
	ev.HLC = event.HLC{}
	return ev
}

// outliveHistory has a and b send heartbeats up to 20 s, and lets the older ones expire.
func (r *rig) outliveHistory(beatOfB func(at int64) *event.Event) {
	for at := int64(1000); at <= 20_000; at += 1000 {
		r.send("a", at)
		r.save(beatOfB(at))
		r.pass(time.Second)
	}
	r.expireAll()
}

func (r *rig) beatWithoutHLC(at int64) *event.Event { return withoutHLC(r.draft("b", at)) }

// No event has an arrival, as in the first release's data.
func TestTheExpiredPastOfASenderWithoutHLCsHidesNoViolation(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(*rig){
		"it never gave one": func(r *rig) { r.save(withoutHLC(r.draft("b", 0, ch(2)))) },
		"it once gave one":  func(r *rig) { r.send("b", 0, ch(2)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clash)
			r.send("a", 0, ch(1))
			first(r)
			r.outliveHistory(r.beatWithoutHLC)
			r.send("a", 20_100, ch(7))
			r.save(withoutHLC(r.draft("b", 20_100, ch(7))))
			r.send("a", 20_102, ch(1))
			r.save(withoutHLC(r.draft("b", 20_102, ch(2))))
			r.finish()
			r.expectViolations("clash possible 20100 a/22 b/22")
		})
	}
}

func TestAnArrivalRulesOutTheEarlierEventsThatHaveNone(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2), heard(r.send("d", day)))
	r.outliveHistory(func(at int64) *event.Event { return r.draft("b", at) })
	r.send("b", 21_000, arrived(21_001))
	r.send("a", 23_000, ch(7), arrived(23_001))
	r.send("b", 23_000, ch(7), arrived(23_001))
	r.send("a", 23_002, ch(1), arrived(23_003))
	r.send("b", 23_002, ch(2), arrived(23_003))
	r.finish()
	r.expectViolations("clash possible 23000 a/22 b/23")
}

func TestASenderThatGivesHLCsOnlyWithReceiptsIsStillOrdered(t *testing.T) {
	t.Parallel()
	for name, saved := range map[string]bool{"its receipt is saved": true, "it is joined after its receipt": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clash)
			r.send("a", 0, ch(7))
			receipt := r.draft("b", 100, ch(2), heard(r.send("a", 100, ch(1))))
			if saved {
				r.save(receipt)
			} else {
				r.offerAll([]track.Offer{{Frame: new(frameOf(withoutHLC(r.draft("b", 100, ch(2))))), Foreign: []byte{}}})
			}
			for range 2 * event.KeyFrames {
				r.offer(frameOf(r.beatWithoutHLC(101)))
			}
			r.save(withoutHLC(r.draft("b", 102, ch(7))))
			r.save(withoutHLC(r.draft("b", 200, ch(2))))
			r.send("a", 200)
			r.finish()
			r.expectViolations()
			if doubted := slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Reason == verdict.Relay }); doubted == saved {
				t.Errorf("the verdicts are\n%s", r.transcript())
			}
		})
	}
}
