package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAnOverlapAtTheEndOfAProcessIsFoundThoughLabelsLieFarApart(t *testing.T) {
	far := voice{out: always(40_000), back: always(40_000)}
	d := duet{a: voice{back: always(100)}, b: far, clusterFast: -50, handover: 2000, overlap: 10, closes: true}
	forBoth(t, func(r *rig) {
		bug := knownbug.Open(r.TB, "far-sender-at-an-end")
		if d.perform(r); violations(r) == 0 {
			bug.Shows("the violation is not reported:\n%s", r.transcript())
		}
	})
}

func TestJudgingGoesOnWhenTheClustersTimeIsSetBack(t *testing.T) {
	forBoth(t, func(r *rig) {
		for at := int64(0); at <= 4000; at += 500 {
			for i, process := range []string{"a", "b"} {
				channel := int64(i)
				if at == 3000 {
					channel = 7
				}
				r.send(process, at, ch(channel), around(0, 100), func(ev *event.Event) { ev.Measured.Wall = until(1000, hour, 0)(at) * ms })
			}
		}
		if r.finish(); violations(r) == 0 {
			r.Fatalf("the violation is not reported:\n%s", r.transcript())
		}
	})
}
