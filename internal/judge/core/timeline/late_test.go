package timeline_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const neighbours = "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, when: a.ch == b.ch}\n"

// handOver has b take a channel 2 ms after a has left it, on a message that a third process may have passed on.
func handOver(s *coretest.Story, at int64, heard *event.Event) {
	s.Send("a", at-20, 7)
	s.Send("a", at-2, 1)
	s.Send("b", at, 7, heard)
	s.Send("b", at+20, 2)
}

func neighbourly(t *testing.T) *coretest.Story {
	s := coretest.NewStory(t, neighbours)
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	return s
}

func TestWaitsForRelaysDoNotAddUp(t *testing.T) {
	s := neighbourly(t)
	first, second := s.Draft("r", 99, 0), s.Draft("q", 199, 0)
	handOver(s, 100, first)
	handOver(s, 200, second)
	s.Send("b", 300, 1)
	beat(s, 400)
	s.Pass(5 * time.Second)
	s.Expect("clash ab clear 0-100", "clash ab uncertain relay 100-100", "clash ab clear 100-200", "clash ab uncertain relay 200-200",
		"clash ab clear 200-300", "clash ab proven 300")
	s.Save(coretest.FrameOf(second))
	s.Save(coretest.FrameOf(first))
	for _, v := range s.Verdicts {
		if !v.Late() || v.Until != v.From+1 {
			t.Errorf("%s is late = %t, until %d", v.Rule, v.Late(), v.Until)
		}
	}
	s.Expect("clash/via/q ab possible 200", "clash/via/r ab possible 100")
}

func TestACandidateThatLacksASecondRelayMovesToAnotherName(t *testing.T) {
	s := neighbourly(t)
	inner := s.Draft("q", 98, 0)
	inner.HLC.C++
	first, second := s.Draft("r", 99, 0, inner), s.Draft("r", 199, 0)
	handOver(s, 100, first)
	handOver(s, 200, second)
	beat(s, 400)
	s.Pass(5 * time.Second)
	s.Verdicts = nil
	s.Save(coretest.FrameOf(first), coretest.FrameOf(second))
	s.Expect("clash/via/r ab possible 200")
	s.Save(coretest.FrameOf(inner))
	s.Expect("clash/via/r/via/q ab possible 100")
}

func TestAMembersSilenceHoldsAViolationForFiveSecondsAtMost(t *testing.T) {
	s := neighbourly(t)
	s.Send("a", 50, 7)
	// a's newest event came before b's, and only its next can show that its state went on.
	sent := s.Draft("a", 102, 0)
	s.Save(coretest.FrameOf(sent))
	s.Send("b", 100, 7, sent)
	s.Send("b", 200, 0)
	s.Pass(4 * time.Second)
	s.Expect()
	s.Pass(time.Second)
	if len(s.Verdicts) < 2 || len(s.Verdicts[1].Intervals) != 2 || s.Verdicts[1].Message != "a" {
		s.Expect("a span that cites the pair, and names a")
	}
	s.Verdicts = nil
	s.Send("a", 200, 0)
	s.Expect("clash ab uncertain relay 100-190", "clash/via/a ab proven 100")
}
