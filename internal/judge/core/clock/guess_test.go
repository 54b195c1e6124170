package clock_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The clocks here are right, and the cluster's time is 23 ms behind them. A new connection's first trips were slow.
var (
	slowStart = measured(1, 7, 24)
	settled   = measured(1, 22, 24)
)

func TestANewClocksGuessIsOneSignOfSkew(t *testing.T) {
	s := newStory(t)
	s.send("a", 100, 7, settled)
	s.send("b", 100, 7, slowStart)
	s.send("a", 160, 1, settled)
	s.send("b", 170, 2, slowStart)
	s.both(300, settled)
	s.end("r ab proven 93", "r ab clear 137-277")
}

func TestAStateThatBeganOnAGuessIsCitedWhole(t *testing.T) {
	s := newStory(t)
	began := s.send("a", 100, 7, slowStart)
	s.send("a", 200, 0, settled)
	s.send("a", 250, 0, settled)
	s.send("b", 300, 7, settled)
	s.both(400, settled)
	s.Finish()
	if len(s.Verdicts) != 1 || s.Verdicts[0].Intervals[0].Start != began.Time {
		t.Errorf("the verdicts are %+v", s.Verdicts)
	}
}

func TestAGuessSparesNoClockThatIsShownToBeApart(t *testing.T) {
	fine, wide := measured(1, -1, 1), measured(1, -9, 9)
	step := func(ev *event.Event) { ev.Step = 20 * ms }
	for name, c := range map[string]struct{ a, first, then []option }{
		"by its bounds":             {[]option{fine}, []option{measured(1, 7, 24)}, []option{measured(1, 7, 24)}},
		"beside an unmeasured one":  {[]option{live}, []option{measured(1, 7, 24)}, []option{measured(1, 7, 24)}},
		"by a step and wide bounds": {[]option{fine}, []option{wide}, []option{measured(1, 3, 29), step}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.send("a", 0, 1, c.a...)
			s.send("b", 0, 2, c.first...)
			s.send("b", 100, 7, c.then...)
			s.send("a", 150, 7, c.a...)
			s.send("a", 300, 0, c.a...)
			s.send("b", 300, 0, c.then[0])
			s.Finish()
			if len(s.Verdicts) == 0 || s.basisOfViolation() != "" || s.Verdicts[len(s.Verdicts)-1].Reason != verdict.Skew {
				t.Errorf("the verdicts are %+v", s.Verdicts)
			}
		})
	}
}

// A lopsided path puts b's first estimate 6 ms too low. Its record is still the guess, which its bounds have refuted.
func TestARefutedGuessIsNoSecondSignBesideAnEstimate(t *testing.T) {
	estimated := func(ev *event.Event) { ev.Measured.Estimate, ev.Measured.Estimated = 17*ms, true }
	for _, step := range []int64{0, -7 * ms} {
		s := newStory(t)
		s.send("a", 0, 1, settled)
		s.send("b", 0, 2, slowStart, estimated)
		s.send("b", 100, 7, slowStart, estimated, func(ev *event.Event) { ev.Step = step })
		s.send("a", 150, 7, settled)
		s.send("a", 300, 0, settled)
		s.send("b", 300, 0, slowStart, estimated)
		s.Finish()
		// A step is evidence, and so a second sign.
		if proven := s.basisOfViolation() != ""; proven != (step == 0) {
			t.Errorf("with a step of %d, the verdicts are %+v", step, s.Verdicts)
		}
	}
}
