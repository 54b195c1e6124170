package alert

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestACountsAlertDoesNotBlameItsWholeGroup(t *testing.T) {
	s, set := newScene(t), allOf("w1", "w2")
	set.Rules[0].AtLeast = 1
	s.setRules(s.now, set)
	s.see(group(verdict.Violated, "w1", "w2"))
	s.expect(0, "firing: all is violated by some of the group of w1, w2: 0 proven, 1 possible")
}
