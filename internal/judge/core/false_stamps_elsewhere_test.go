package core_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// p1 enters a state 30 ms before p0 leaves it. Its stamp has no reading, and names an event of another shard's relay that is yet to happen.
func TestAFalseStampOfAnotherShardsRelayClearsNoTrueOverlap(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"over: pairs, when: a.ch == b.ch", "over: all, when: p.ch > 0", "over: all, at_least: 2, when: p.ch > 0"} {
		for _, newLeader := range []bool{false, true} {
			source := "{epsilon: 50ms, rules: [{name: r, processes: [p0, p1], " + rule + "}]}"
			var raised []cause.Leg
			config, s := ownedBy('p'), coretest.NewStory(t, source)
			config.Ask = func(legs []cause.Leg) { raised = append(raised, legs...) }
			asker := coretest.NewRig(t, source, config)
			homes := map[byte]*coretest.Rig{'p': asker, 'r': coretest.NewRig(t, source, ownedBy('r'))}
			put := func(ev *event.Event) *event.Event {
				ev.Measured.Arrived = ev.Time + 100*coretest.Ms
				homes[ev.Process[0]].Put(coretest.FrameOf(ev))
				return ev
			}
			put(s.Draft("p0", 0, -1))
			put(s.Draft("p1", 0, -2))
			put(s.Draft("p0", 1000, 7))
			put(s.Draft("r", 1041, 0, put(s.Draft("p0", 1040, -1))))
			named := *put(s.Draft("r", 1500, 0))
			named.HLC.L = coretest.T0 + 1042*coretest.Ms
			put(s.Draft("p1", 1010, 7, &named))
			put(s.Draft("p1", 1060, -2))
			put(s.Draft("p0", 2000, 0))
			put(s.Draft("p1", 2000, 0))
			for asker.Settle(); len(asker.Wants().Lists) > 0 && raised != nil; asker.Settle() {
				legs := raised
				raised = nil
				for _, leg := range legs {
					if newLeader {
						leg = cause.Leg{Question: leg.Question, Stamps: []event.Stamp{leg.To}}
					}
					asker.Answer([]cause.Answer{answer(t, homes, leg)})
				}
			}
			if !slices.ContainsFunc(asker.Finish(), func(v verdict.Verdict) bool { return v.Reason == verdict.Relay }) {
				t.Errorf("%s, with a new leader (%t): the overlap is not in doubt", rule, newLeader)
			}
		}
	}
}
