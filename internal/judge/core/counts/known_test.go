package counts_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// Each member is on a third of the time, so that by the labels the rule never holds.
func TestWideBoundsCostAnAllRuleLittleMoreThanNarrowOnes(t *testing.T) {
	const members, changes = 70, 50
	bug := knownbug.Open(t, "wide-bounds-stall-all-rule")
	work := func(early, late int64) int {
		s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+listed(numbered(members))+", when: p.ch > 0}]")
		random := rand.New(rand.NewPCG(1, 1))
		for i := range int64(changes) {
			for name := range strings.FieldsSeq(numbered(members)) {
				f := coretest.FrameOf(s.Draft(name, 2*i, []int64{on, off, off}[random.IntN(3)]))
				f.Measured.N, f.Measured.Acked, f.Measured.Estimated = 1, f.Seq-1, true
				f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -50_000 - late*coretest.Ms, Hi: 50_000 + early*coretest.Ms}}
				s.Put(f)
			}
			s.Settle()
		}
		s.Finish()
		return s.Work().Trials + s.Work().Hits
	}
	narrow := work(0, 0)
	if wide := work(200, 200); wide > narrow+2*members*changes {
		t.Errorf("%d events take %d units of work, and %d with narrow bounds", members*changes, wide, narrow)
	}
	// Late frames put the clocks in doubt, so that only bounds can rule a match out.
	if late := work(100, 200); late > narrow+2*members*changes {
		bug.Shows("%d late events take %d units of work, and %d with narrow bounds", members*changes, late, narrow)
	}
}
