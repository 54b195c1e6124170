package timeline_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

const allFor500ms = "epsilon: 5ms\nrules:\n  - {name: r, over: all, processes: ['*'], for: 500ms, when: p.ch == 1}\n"

// exactly sends an event whose offset says that its clock is right.
func exactly(s *coretest.Story, process string, at, channel int64) {
	ev := s.Draft(process, at, channel)
	ev.HasOffset = true
	s.Save(coretest.FrameOf(ev))
}

// violations ends a story, and lists those alone.
func violations(s *coretest.Story) (told []string) {
	for _, v := range s.Finish() {
		if v.Status == verdict.Violated {
			told = append(told, coretest.Tell(v))
		}
	}
	return told
}

// The condition holds for 100 ms before the change of members and 447 ms after it, and fails for 3 ms between.
func TestNoProofSpansABreakAtAChangeOfMembers(t *testing.T) {
	for name, change := range map[string]func(*coretest.Story){
		"it joins false": func(s *coretest.Story) {
			exactly(s, "b", 100, 2)
			exactly(s, "b", 103, 1)
			s.Close("b", 550)
		},
		"it leaves false": func(s *coretest.Story) {
			exactly(s, "b", 0, 1)
			exactly(s, "b", 100, 2)
			s.Close("b", 103)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := coretest.NewStory(t, allFor500ms)
			exactly(s, "a", 0, 1)
			change(s)
			s.Close("a", 550)
			if told := violations(s); len(told) > 0 {
				t.Errorf("got %q", told)
			}
		})
	}
}

func TestAMemberThatJoinsFalseEndsAProof(t *testing.T) {
	s := coretest.NewStory(t, allFor500ms)
	s.Send("a", 0, 1)
	s.Send("b", 600, 2)
	s.Send("a", 603, 1)
	s.Close("a", 1000)
	s.Close("b", 1000)
	if told := violations(s); !slices.Equal(told, []string{"proven 0"}) {
		t.Errorf("got %q", told)
	}
}

// The two may have been on channel 2 together, and gone on to 1. But then b's first spell on 1 met none of a's,
// so no timing makes that brief match the start of the long one.
func TestAPairsStretchDoesNotGoBackToAnEarlierSpell(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, for: 20ms, when: a.ch == b.ch}\n")
	s.Send("a", 0, 3)
	s.Send("b", 0, 4)
	s.Send("a", 100, 2)
	s.Send("a", 101, 1)
	s.Send("b", 101, 1)
	s.Send("b", 102, 2)
	s.Send("b", 103, 1)
	s.Close("a", 200)
	s.Close("b", 200)
	if told := violations(s); !slices.Equal(told, []string{"proven 102"}) {
		t.Errorf("got %q", told)
	}
}
