package core_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// The replica that takes a leg may be behind the one that asked, and lack the event from which the walk sets out.
func TestALegFromAnEventThatIsNotSavedHereIsAnsweredAsUnsaved(t *testing.T) {
	s := coretest.NewStory(t, line)
	s.Rig = coretest.NewRig(t, line, core.Config{})
	left, first := s.Draft("a", 0, 1), s.Draft("b", 0, 2)
	s.Save(coretest.FrameOf(left), coretest.FrameOf(first))
	to := event.Stamp{Stream: first.Stream, Seq: 65}
	trails, err := s.Trace([]cause.Leg{{Question: cause.Question{From: event.Stamp{Stream: left.Stream, Seq: 1}, To: to}, Stamps: []event.Stamp{to}}})
	if err != nil || trails[0].Yes || len(trails[0].Unsaved) != 1 {
		t.Errorf("%+v, %v", trails, err)
	}
}
