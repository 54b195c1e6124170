package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// In this story all three members are down from 14.25 s to 15.9 s, and the rule changes at 15.2 s.
func TestASizedGroupThatIsEmptyAtAChangeOfRulesHasAGap(t *testing.T) {
	bug := knownbug.Open(t, "empty-group-at-a-change")
	if err := truetime.Draw(6044156).Unsettle().Perform(t, nil).Fault(); fmt.Sprint(err) == "no verdict at 14250" {
		bug.Shows("%v", err)
	} else if err != nil {
		t.Error(err)
	}
}
