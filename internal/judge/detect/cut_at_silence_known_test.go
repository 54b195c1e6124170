package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAViolationThatWentOnInASilenceIsKnownToHave(t *testing.T) {
	bug := knownbug.Open(t, "violation-cut-at-silence")
	r := groupRig(t, "processes: [a, b], at_least: 2")
	r.post("a", 0, ch(1))
	r.post("b", 0, ch(1))
	r.post("b", 2000)
	r.post("a", 13_000)
	r.pass(7 * time.Second)
	r.post("b", 12_000, ch(0))
	r.beat(14_000, "a", "b")
	r.pass(7 * time.Second)
	r.expectAmong("r proven 0 a/1 b/1")
	r.expectNoClearWithin(0, 12_000)
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
		return v.Status == verdict.Violated && past.Extent(v).Meets(past.Instant(t0+5000*ms))
	}) {
		bug.Shows("its last 10 s have only a gap")
	}
}
