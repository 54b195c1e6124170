package detect_test

import (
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
