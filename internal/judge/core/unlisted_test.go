package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// The pair has no last span until b's time before the change is known. Alerts learn that b has left from its wait in the status.
func TestAnEndedMemberThatOnlyAPatternNamesNowIsShownAsAwaited(t *testing.T) {
	const rule = "over: pairs, processes: %s, when: a.ch == b.ch"
	s := coretest.NewStory(t, ruleOf("", fmt.Sprintf(rule, "[a, b]")))
	s.Send("a", 0, 1)
	s.Send("b", 0, 1)
	s.Close("b", 4000)
	s.SetRules(ruleOf("", fmt.Sprintf(rule, "['*']")), label(6000))
	for at := int64(5000); at < 20_000; at += 1000 {
		beat(s, at, "a")
		s.Pass(time.Second)
	}
	if report := reportOf(s.Rig); report.Predicates != 1 {
		t.Errorf("the pair is left out: %+v", report)
	}
}
