package detect_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The nodes' wall and steady clocks lose 0.5 ms a second. From 1 s on, a's trips take 10 to 35 ms each way.
func TestWhatWasKnownOfAClockFollowsTheNodesDriftUnderJitter(t *testing.T) {
	t.Parallel()
	for wrong, fast := range map[verdict.Status]int64{verdict.Uncertain: 0, verdict.Clear: 8} {
		t.Run(wrong.String(), func(t *testing.T) {
			t.Parallel()
			bug := knownbug.Open(t, "drifting-nodes-slow-path")
			r, rng := newRig(t, clash), rand.New(rand.NewPCG(1, 2))
			for at := int64(0); at <= 14_000; at += 100 {
				trip := func() int64 { return until(1000, 100, 10_000+rng.Int64N(25_000))(at) }
				r.saveAll([]*event.Event{
					r.draft("a", at+fast, ch(1), measured(fast*1000+at/2-trip(), fast*1000+at/2+trip())),
					r.draft("b", at, ch(2), measured(at/2-100, at/2+100)),
				})
			}
			if r.finish(); slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == wrong && v.To > t0+2000*ms }) {
				bug.Shows("a clock that is %d ms fast becomes %v", fast, wrong)
			}
		})
	}
}

// a is 3.5 ms fast and b as slow. From 1 s on, their trips take 1 ms longer each second.
func TestPathsThatSlowGraduallyEndNoDoubtOfClocksThatAreALittleOut(t *testing.T) {
	t.Parallel()
	bug, r := knownbug.Open(t, "gradual-slowing-ends-doubt"), newRig(t, clash)
	for at := int64(0); at <= 10_000; at += 50 {
		trip := 100 + max(at-1000, 0)
		r.offer(frameOf(r.draft("a", at, ch(1), measured(3500-trip, 3500+trip), func(ev *event.Event) { ev.Time += 3500 * us })))
		r.offer(frameOf(r.draft("b", at, ch(2), measured(-3500-trip, -3500+trip), func(ev *event.Event) { ev.Time -= 3500 * us })))
	}
	r.finish()
	r.expectAt(500, verdict.Uncertain)
	if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear }) {
		bug.Shows("clocks that are 7 ms apart become clear")
	}
}
