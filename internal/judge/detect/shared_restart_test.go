package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a and b are 0.8 s fast until they restart at 2 s. They clash in the time that they then pass again.
func TestTimeThatRestartedClocksPassAgainIsNotLeftClear(t *testing.T) {
	t.Parallel()
	for _, source := range []string{clash, everyone, largeDuet} {
		for _, sealed := range []bool{false, true} {
			r := newRig(t, source)
			for at := int64(0); at <= 12_000; at += 100 {
				for i, channel := range []int64{7, between(2200, 2400, 7)(at)} {
					parts := []func(*event.Event){ch(channel), arrived(at + 1)}
					if at == 2000 {
						parts = append(parts, restarted)
					}
					if at == 1900 && sealed {
						parts = append(parts, ends)
					}
					r.save(r.draft("ab"[i:i+1], at+until(2000, 800, 0)(at), parts...))
				}
				r.pass(100 * time.Millisecond)
			}
			r.finish()
			if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
				return v.Status == verdict.Uncertain && v.From <= t0+2200*ms && v.To >= t0+2400*ms
			}) {
				t.Errorf("the clash lies only in clear time:\n%s", r.transcript())
			}
			r.expectAt(11_000, verdict.Clear)
		}
	}
}
