package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// chainUnderAWideEpsilon has c pass on a message after so many events. It arrives 50 ms early, which
// epsilon allows. The events then expire, and a new rule has a narrower one.
func chainUnderAWideEpsilon(t *testing.T, held int) *rig {
	r := newRig(t, strings.Replace(ruleOver("pairs", "wide", pairAnd(0)), "5ms", "100ms", 1))
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	last := r.send("c", 1000, heard(r.send("a", 1000)))
	for range held {
		last = r.draft("c", 1000)
		r.offer(frameOf(last))
	}
	r.send("b", 950, heard(last))
	for at := int64(2000); at <= 20_000; at += 1000 {
		for range 40 {
			for _, process := range []string{"a", "b", "c"} {
				r.offer(frameOf(r.draft(process, at)))
			}
		}
		r.pass(time.Second)
	}
	r.expireAll()
	r.apply(ruleOver("pairs", "narrow", pairAnd(0)), 20_500)
	r.beat(22_000, "a", "b")
	r.finish()
	return r
}

func TestALongChainThatHasExpiredCountsOnceEpsilonIsLowered(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "expired-chain")
	chainUnderAWideEpsilon(t, 1).expectAt(21_500, verdict.Uncertain)
	r := chainUnderAWideEpsilon(t, 1000)
	if strings.HasSuffix(r.transcript(), "narrow clear 20500-22000") {
		bug.Shows("clocks that differ by 50 ms are clear under an epsilon of 5 ms")
	}
	r.expectAt(21_500, verdict.Uncertain)
}
