package pairs_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// a takes a channel three times and closes. Its bounds are so wide that each may have met b's later use of it.
func TestAPairThatHasEndedRepeatsNoVerdict(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 5ms\nrules:\n  - {name: r, over: pairs, processes: ['*'], when: a.ch == b.ch}\n")
	save := func(process string, at, channel, margin int64, last bool) {
		ev := s.Draft(process, at, channel)
		ev.Last, ev.HasOffset, ev.Offset = last, true, event.Range{Lo: -margin * ms, Hi: margin * ms}
		s.Save(coretest.FrameOf(ev))
	}
	save("b", 0, 9, 0, false)
	for i, channel := range []int64{1, 2, 1, 2, 1} {
		save("a", 20*int64(i), channel, 300, false)
	}
	save("a", 100, 0, 300, true)
	save("b", 180, 1, 0, false)
	save("b", 2000, 0, 0, false)
	s.Pass(10 * time.Second)
	for i := 1; i < len(s.Verdicts); i++ {
		if told := coretest.Tell(s.Verdicts[i]); told == coretest.Tell(s.Verdicts[i-1]) {
			t.Errorf("%q comes again", told)
		}
	}
}
