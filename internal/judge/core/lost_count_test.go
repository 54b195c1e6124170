package core_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// As in joinsLostTime, a's history expires while it is dated ahead. c then reports that it counted from 3.1 to 3.4 s, as a did.
func TestACountsNewcomerMeetsAGapWhereHistoryAheadOfThePresentHasExpired(t *testing.T) {
	for _, form := range []string{"at_least: 2", "at_least: 2, for: 100ms", "sum: p.ch, above: 7"} {
		s := coretest.NewStory(t, ruleOf("", "over: all, processes: ['*'], when: p.ch == 7, "+form))
		for at := int64(0); at <= 12_000; at += 500 {
			s.Send("a", at, map[int64]int64{0: 1, 3000: 7, 3500: 1}[at])
			s.Pass(500 * time.Millisecond)
		}
		for stream, seq := range s.Needed() {
			s.Archive.Drop(stream, seq, label(5000))
		}
		if _, err := s.Judge.Expire(core.Expiry{Gone: s.Archive.Gone, Present: label(1000)}); err != nil {
			t.Fatal(err)
		}
		s.Save(coretest.FrameOf(s.Draft("c", 2200, 3)), coretest.FrameOf(s.Draft("c", 3100, 7)), coretest.FrameOf(s.Draft("c", 3400, 3)), coretest.FrameOf(s.Draft("c", 12_000, 0)))
		for range 5 {
			s.Pass(time.Second)
		}
		if spans := covering(s, verdict.Uncertain, 2, 3200); len(spans) != 1 || spans[0].Reason != verdict.Gap {
			t.Errorf("%s: %q", form, timelines(s))
		}
	}
}
