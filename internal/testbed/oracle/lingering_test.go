package oracle_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestAMessagesDoubtEndsOnceItsClockIsSetRight(t *testing.T) {
	for _, c := range []struct {
		world   string
		seed    uint64
		holds   property
		symptom string
	}{
		{"slews", 2093, agrees, "but the clocks are shown to be good"},
		{"slews-slow", 2126, batchesAlike, "only otherwise: []"},
	} {
		t.Run(c.world, func(t *testing.T) {
			bug := knownbug.Open(t, "message-doubt-lingers")
			script, d := draw(c.seed, badWorlds[slices.IndexFunc(badWorlds, func(w world) bool { return w.name == c.world })].Features)
			findings, _ := c.holds(script.Run(), d)
			if slices.ContainsFunc(findings, func(f oracle.Finding) bool { return !strings.Contains(f.Detail, c.symptom) }) {
				t.Fatal(findings)
			}
			if len(findings) > 0 {
				bug.Shows("%v", findings[0])
			}
		})
	}
}
