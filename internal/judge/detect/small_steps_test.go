package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAFineClocksSmallStepsAddUpAgainstAPartnerThatIsMeasuredRoughly(t *testing.T) {
	forBoth(t, func(r *rig) {
		far, skew := measured(-300, 40_000), int64(0)
		r.send("a", 0, ch(1), measured(-50, 50))
		r.send("b", 0, ch(2), far)
		for at := int64(100); at <= 5000; at += 100 {
			step := map[int64]int64{1000: 4, 1200: 4, 1400: 4, 3000: -12}[at]
			skew += step
			r.send("a", at+skew, stepped(step), measured(1000*skew-50, 1000*skew+50))
			r.send("b", at, far)
		}
		r.finish()
		r.expectAt(500, verdict.Clear)
		r.expectAt(2000, verdict.Uncertain)
		r.expectAt(4000, verdict.Clear)
	})
}
