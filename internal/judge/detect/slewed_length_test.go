package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A report takes its greatest length from these bounds.
func TestAViolationsBoundsHoldItsLengthWhileTheClustersTimeRunsSlow(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "slew-shortens-lengths")
	atMost := func(slewing bool) time.Duration {
		r := newRig(t, clash)
		for at := int64(0); at <= 4000; at += 20 {
			dated := func(ev *event.Event) {
				if slewing {
					ev.Measured.Wall, ev.Measured.Slewing = -at*ms/event.SlewParts, true
				}
			}
			for i, name := range []string{"a", "b"} {
				ev := r.draft(name, at, around(0, 100), dated)
				if at == 0 || at == 1000 || at == 1240 {
					ch(max(between(1000, 1240, 7)(at), int64(i)))(ev)
				}
				r.offer(frameOf(ev))
			}
		}
		r.finish()
		i := slices.IndexFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Proven })
		if i < 0 || i+1 == len(r.verdicts) {
			t.Fatalf("no proven violation ends:\n%s", r.transcript())
		}
		v := r.verdicts[i]
		return time.Duration(min(v.Timing().End.Hi, r.verdicts[i+1].From+2*int64(v.Epsilon)) - v.Timing().Start.Lo)
	}
	const lasted = 240 * time.Millisecond
	if most := atMost(false); most < lasted {
		t.Fatalf("with no slew, %v lasted at most %v", lasted, most)
	}
	if most := atMost(true); most < lasted {
		bug.Shows("%v lasted at most %v", lasted, most)
	}
}
