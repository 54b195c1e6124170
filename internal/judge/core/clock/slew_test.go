package clock_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// The cluster's time runs slow throughout. a is cut off for a minute, and its backlog is one frame, whose range
// the node has widened by the slew. Both clocks are right, and in each second they share a channel for 100 ms.
func TestABacklogInASlewIsJudged(t *testing.T) {
	const cut, back, end = 1000, 61_000, 63_000
	wall := func(at int64) int64 { return -at * ms / event.SlewParts }
	s := coretest.NewStory(t, clash)
	var backlog event.Encoder
	for at := int64(0); at <= end; at += 100 {
		for i, process := range []string{"a", "b"} {
			ev := s.Draft(process, at, map[int64]int64{0: int64(1 + i), 500: 7, 600: int64(1 + i)}[at%1000])
			m := &ev.Measured
			m.N, m.Wall, m.Slewing, m.Bounds[0] = 1, wall(at), true, event.Bound{Ref: 7, Range: event.Range{Lo: -ms / 10, Hi: ms / 10}}
			if process == "b" || at < cut || at > back {
				s.Save(coretest.FrameOf(ev))
				continue
			}
			if backlog.Add(ev); at == back {
				f, half := backlog.Cut(nil), (wall(cut)-wall(back))/2
				f.Measured = event.Measurement{N: 2, Wall: wall(cut) - half, Slewing: true}
				f.Measured.Bounds[0] = event.Bound{Ref: event.CarriedRef, Range: event.Range{Lo: -half, Hi: half}}
				f.Measured.Bounds[1] = event.Bound{Ref: 7, Range: event.Range{Lo: -30 * ms, Hi: 30 * ms}}
				s.Save(f)
			}
		}
	}
	proven := 0
	for _, v := range s.Finish() {
		if v.Proven {
			proven++
		} else if v.Status != verdict.Clear {
			t.Errorf("a verdict is %s", coretest.Tell(v))
		}
	}
	if proven != end/1000 {
		t.Errorf("%d of %d violations are proven", proven, end/1000)
	}
}
