package detect_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b loses 3 ms a minute and steps right. It posts once a second, and its replies are 8 ms slower in every other 23 s.
func TestStepsThatUndoDriftDoNotAddUpBetweenRareFrames(t *testing.T) {
	t.Parallel()
	bug, r := knownbug.Open(t, "recovered-path-undoes-steps"), newRig(t, clash)
	for at := int64(0); at <= 600_000; at += 1000 {
		fast, back := -at%60_000/20, 10_000+at/23_000%2*8000
		r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
		r.offer(frameOf(r.draft("b", at, ch(2), measured(fast-10_000, fast+back), func(ev *event.Event) {
			if ev.Time += fast * us; at > 0 && fast == 0 {
				ev.Step = 3 * ms
			}
		})))
	}
	if r.finish(); slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status != verdict.Clear }) {
		bug.Shows("a clock that is never over 3 ms out is in doubt")
	}
}

// b steps ahead by 3 ms in each of four minutes, and stays there. Its path changes as above, and jitters by 0.3 ms each way.
func TestJitterWearsDownNoStepsThatStand(t *testing.T) {
	t.Parallel()
	bug, r, rng := knownbug.Open(t, "jitter-wears-down-steps"), newRig(t, clash), rand.New(rand.NewPCG(1, 2))
	jitter := func() int64 { return int64(rng.ExpFloat64() * 300) }
	for at := int64(0); at <= 1_200_000; at += 500 {
		fast, back := min(at/60_000, 4)*3000, 10_000+at/23_000%2*8000
		r.offer(frameOf(r.draft("a", at, ch(1), around(0, 100))))
		r.offer(frameOf(r.draft("b", at, ch(2), measured(fast-10_000-jitter(), fast+back+jitter()), func(ev *event.Event) {
			if ev.Time += fast * us; at > 0 && at <= 240_000 && at%60_000 == 0 {
				ev.Step = 3 * ms
			}
		})))
	}
	if r.finish(); slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear && v.To > t0+300_000*ms }) {
		bug.Shows("a clock that has reported 12 ms of steps is clear")
	}
}
