package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// a leaves a state 2 ms before b takes it, and only r's events can say whether a message went between them. They come after the list has changed.
func TestARelayThatComesAfterAListHasChangedDecidesTheOldGroupsWitness(t *testing.T) {
	for _, form := range []string{"", "for: 0s, ", "at_least: 2, ", "at_least: 2, for: 0s, ", "sum: p.ch, above: 1, "} {
		for _, next := range []string{"a, c", "a, b, c", "b, a"} {
			for _, relays := range []bool{false, true} {
				rule := "over: all, " + form + "processes: [%s], when: p.ch == 1"
				s := coretest.NewStory(t, ruleOf("", fmt.Sprintf(rule, "a, b")))
				s.Send("a", 0, 1)
				s.Send("b", 0, 2)
				s.Send("c", 0, 2)
				s.Send("r", 0, 2)
				left := s.Draft("a", 20, 2)
				relayed := s.Draft("r", 21, 0, map[bool][]*event.Event{true: {left}}[relays]...)
				s.Save(coretest.FrameOf(left))
				s.Send("b", 22, 1, relayed)
				s.Send("b", 100, 2)
				s.SetRules(ruleOf("", fmt.Sprintf(rule, next)), label(2000))
				for at := int64(1000); at < 16_000; at += 1000 {
					if beat(s, at, "a", "b", "c"); at == 12_000 {
						s.Save(coretest.FrameOf(relayed))
					}
					s.Pass(time.Second)
				}
				found := slices.DeleteFunc(slices.Clone(s.Verdicts), func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
				if relays && len(found) > 0 || !relays && (len(found) != 1 || !found[0].Late() || !slices.Equal(found[0].Processes, []string{"a", "b"})) {
					t.Errorf("%sthen [%s], relayed = %t: %q", form, next, relays, timelines(s))
				}
			}
		}
	}
}
