package cause_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const clash = "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], when: a.ch == b.ch}]"

// post saves events as those of plain HTTP senders, whose clocks prove nothing.
func post(s *coretest.Story, arrived int64, events ...*event.Event) {
	for _, ev := range events {
		ev.Measured.Arrived = coretest.T0 + arrived*ms
		s.Put(coretest.FrameOf(ev))
	}
	s.Settle()
}

func certainties(s *coretest.Story) (told []string) {
	for _, v := range s.Verdicts {
		if v.Status == verdict.Violated {
			told = append(told, strings.Fields(coretest.Tell(v))[0])
		}
	}
	return told
}

func TestMessagesProveThroughARelayHoweverSlowItsClock(t *testing.T) {
	for _, slow := range []int64{0, 3000, 10_000, 3_600_000} {
		s := coretest.NewStory(t, clash)
		a, b := s.Draft("a", 0, 7), s.Draft("b", 0, 7)
		there := s.Draft("r", 100-slow, 0, b)
		heard := s.Draft("a", 101, 0, there)
		back := s.Draft("r", 102-slow, 0, heard)
		post(s, 200, a, b, there, heard, back, s.Draft("b", 103, 0, back), s.Draft("a", 200, 1), s.Draft("b", 200, 2))
		if s.Pass(6 * time.Second); !slices.Equal(certainties(s), []string{"proven"}) {
			t.Errorf("%d ms slow: %q", slow, certainties(s))
		}
	}
}

func TestAChainRefutesAStateThatEndedBeforeItsProcessHadAnHLC(t *testing.T) {
	for _, rule := range []string{clash, "epsilon: 5ms\nrules: [{name: r, over: all, processes: [a, b], when: p.ch == 7}]"} {
		for _, large := range []int{1, 64} {
			s := coretest.NewStory(t, rule)
			s.Rig = coretest.NewRig(t, rule, core.Config{LargeGroup: large, PageEvents: 1})
			plain := []*event.Event{s.Draft("b", 0, 2), s.Draft("a", 0, 7), s.Draft("a", 20, 1), s.Draft("a", 20, 0), s.Draft("a", 20, 0)}
			for _, ev := range plain {
				ev.HLC = event.HLC{}
			}
			sent := s.Draft("a", 21, 0)
			relayed := s.Draft("r", 22, 0, sent)
			post(s, 100, append(plain, sent, relayed, s.Draft("b", 23, 7, relayed), s.Draft("a", 100, 0), s.Draft("b", 100, 0))...)
			if s.Pass(6 * time.Second); len(certainties(s)) > 0 {
				t.Errorf("%s, large above %d: %q", rule, large, certainties(s))
			}
		}
	}
}

// a hears from a relay that has died, and half a second later from one that carries a proof. Both members have a new event before each answer comes.
func TestAProofFromAnotherShardIsNotOutrunByOpenIntervals(t *testing.T) {
	var asked []cause.Leg
	config := core.Config{Ask: func(legs []cause.Leg) { asked = append(asked, legs...) }}
	config.Elsewhere = func(process string) bool { return process == "dead" || process == "r" }
	s := coretest.NewStory(t, clash)
	s.Rig = coretest.NewRig(t, clash, config)
	post(s, 1, s.Draft("a", 0, 7), s.Draft("b", 0, 7), s.Draft("a", 1, 0, s.Draft("dead", 1, 0)))
	for at := int64(20); at < 2000; at += 20 {
		for _, leg := range asked {
			a := cause.Answer{Question: leg.Question, Missing: leg.Stamps[0], Awaited: true}
			if slices.ContainsFunc(leg.Stamps, func(s event.Stamp) bool { return s.Process == "r" }) {
				a = cause.Answer{Question: leg.Question, Yes: true}
			}
			s.Answer([]cause.Answer{a})
		}
		var heard []*event.Event
		if asked = nil; at == 500 {
			heard = append(heard, s.Draft("r", at, 0))
		}
		s.Tick(20 * time.Millisecond)
		post(s, at, s.Draft("a", at, 0, heard...), s.Draft("b", at, 0, heard...))
	}
	if !slices.Equal(certainties(s), []string{"proven"}) {
		t.Errorf("after 2 s: %q", certainties(s))
	}
}
