package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Every clock is right. A last frame that is 25 ms late looks like a freeze, so the doubt is due, but not its cost.
func TestMembersThatCloseLateTogetherCostByTheirNumber(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "late-closes-in-a-group")
	const members = 30
	r := newRig(t, anyPairs)
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.Detector = detect.New(r.config)
	for at := int64(0); at < 3000; at += 1000 {
		for i := range int64(members) {
			r.send(fmt.Sprint("db-", i), at, ch(i), around(0, 100), arrived(at))
		}
	}
	for i := range members {
		r.send(fmt.Sprint("db-", i), 3000, measured(-25_000, 100), arrived(3025), ends)
	}
	r.finish()
	doubts := 0
	for _, v := range r.verdicts {
		if v.Reason == verdict.Skew {
			doubts++
		}
	}
	if doubts > 10*members {
		bug.Shows("%d members closed, and %d verdicts of skew were stored one by one", members, doubts)
	}
}
