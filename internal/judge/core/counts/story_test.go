package counts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A member satisfies a story's rule on any channel but off.
const on, off = 1, -1

// story is one of a rule named r. Times are in milliseconds.
type story struct {
	*coretest.Story
	// margins has, for each measured member, how far its bounds reach each way in microseconds.
	margins map[string]int64
}

func newStory(t *testing.T, form string) *story {
	source := fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: r, over: all, %s, when: p.ch > 0}\n", form)
	return &story{coretest.NewStory(t, source), map[string]int64{}}
}

func (s *story) save(ev *event.Event) {
	s.Helper()
	if margin := s.margins[ev.Process] * int64(time.Microsecond); margin > 0 {
		ev.Measured = event.Measurement{N: 1, Arrived: ev.Time + margin}
		ev.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -margin, Hi: margin}}
	}
	s.Save(coretest.FrameOf(ev))
}

// set has some members, whose names are apart by spaces, take a channel. 0 is a heartbeat.
func (s *story) set(members string, at, channel int64) {
	s.Helper()
	for name := range strings.FieldsSeq(members) {
		s.save(s.Draft(name, at, channel))
	}
}

// beat has some members send a heartbeat each second, while as much time passes.
func (s *story) beat(members string, from, to int64) {
	s.Helper()
	for at := from; at <= to; at += 1000 {
		s.set(members, at, 0)
		s.Pass(time.Second)
	}
}

// expectViolations is Expect for the violations alone, with whom they cite and any total.
func (s *story) expectViolations(want ...string) {
	s.Helper()
	var got []string
	for _, v := range s.Verdicts {
		if len(v.Intervals) == 0 {
			continue
		}
		line := fmt.Sprintf("%s %s by %s", v.Rule, coretest.Tell(v), strings.Join(v.Cited(), " "))
		if v.Total != 0 {
			line += fmt.Sprint(" = ", v.Total)
		}
		got = append(got, line)
	}
	if strings.Join(got, "\n") != strings.Join(want, "\n") {
		s.Errorf("violations:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	s.Verdicts = nil
}

// numbered returns the names w1 to wN.
func numbered(n int) string {
	var names strings.Builder
	for i := range n {
		fmt.Fprintf(&names, " w%d", i+1)
	}
	return names.String()[1:]
}

func listed(members string) string {
	return "processes: [" + strings.ReplaceAll(members, " ", ", ") + "]"
}
