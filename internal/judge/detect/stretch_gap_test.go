package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAPublishedStretchMayGoOnThroughAGap(t *testing.T) {
	for name, form := range lastingForms {
		for _, gapped := range []string{"a", "b"} {
			for _, lag := range []int64{-200, -1, 0, 1, 200} {
				t.Run(fmt.Sprint(name, gapped, lag), func(t *testing.T) {
					newRig(t, lastingRule(form, "5s")).holdAroundGap(gapped, lag, false)
					newRig(t, lastingRule(form, "1h")).holdAroundGap(gapped, lag, true)
				})
			}
		}
	}
}

// holdAroundGap has a and b hold from 1 to 10 s, but one has a gap from 7 to 8 s. The events of b lag by some milliseconds.
func (r *rig) holdAroundGap(gapped string, lag int64, truncated bool) {
	for at := int64(1000); at <= 12_000; at += 500 {
		for i, process := range []string{"a", "b"} {
			switch own := at + int64(i)*lag; {
			case at == 1000:
				r.send(process, own, ch(1), offBy(0), func(ev *event.Event) { ev.Gap = truncated })
			case at == 10_000:
				r.send(process, own, ch(10))
			case process == gapped && at == 8000:
				r.send(process, own, ch(1), func(ev *event.Event) { ev.Gap = true })
			case process != gapped || at != 7500:
				r.send(process, own)
			}
		}
	}
	r.pass(7 * time.Second)
	r.expectNoClearWithin(1300, 9700)
}
