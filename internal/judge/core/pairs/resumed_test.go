package pairs_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// b's frames are slow for a while, so the pair's timeline stays further behind its windows than the sweeps do.
func TestAPairThatBeginsAgainBesideASlowPartnerHasNoHole(t *testing.T) {
	const ms, source = coretest.Ms, "epsilon: 20ms\nrules: [{name: r, over: pairs, processes: ['*'], when: a.ch == b.ch}]"
	for _, healed := range []int64{3030, 3060, 3100, 3150} {
		s := coretest.NewStory(t, source)
		s.Rig = coretest.NewRig(t, source, core.Config{})
		var kept []event.Frame
		send := func(process string, at, channel int64, last bool) {
			ev, bounds := s.Draft(process, at, channel), event.Range{Lo: -ms / 10, Hi: ms / 10}
			slow := process == "b" && 2500 <= at && at < healed
			if ev.Last = last; slow && at > 2800 {
				bounds = event.Range{Lo: -ms / 10, Hi: 200 * ms}
			}
			ev.Measured.N, ev.Measured.Estimated, ev.Measured.Bounds[0] = 1, true, event.Bound{Ref: 1, Range: bounds}
			if kept = append(kept, coretest.FrameOf(ev)); process == "a" {
				s.Save(kept[len(kept)-1])
				kept = kept[:len(kept)-1]
			} else if !slow {
				s.Save(kept...)
				kept = nil
			}
		}
		for at := int64(0); at < 6000; at += 10 {
			switch {
			case at == 2620:
				send("a", at, 0, true)
				s.Restart("a")
			case at == 0, at == 2700:
				send("a", at, 1, false)
			case at < 2620 || at > 2700:
				send("a", at, 0, false)
			}
			send("b", at, map[int64]int64{0: 2, 2550: 1, 2570: 2}[at], false)
		}
		reached := coretest.T0 + 2700*ms
		for _, v := range s.Verdicts {
			if v.Status != verdict.Violated && v.From <= reached {
				reached = max(reached, v.To)
			}
		}
		if reached < coretest.T0+5000*ms {
			t.Errorf("if the link heals at %d ms, the verdicts stop at %d", healed, (reached-coretest.T0)/ms)
		}
	}
}
