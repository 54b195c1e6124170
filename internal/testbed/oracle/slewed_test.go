package oracle_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestDoubtEndsForAClockThatSlewedBackBeforeItsLastFrame(t *testing.T) {
	bug := knownbug.Open(t, "slewed-and-closed")
	worlds := slices.Concat(badWorlds, unboundedBadWorlds)
	script, d := draw(23341, worlds[slices.IndexFunc(worlds, func(w world) bool { return w.name == "slews-slow" })].Features)
	findings, _ := agrees(script.Run(), d)
	for _, f := range findings {
		if f.Kind != "doubt outlasts its cause" {
			t.Fatal(f)
		}
	}
	if len(findings) > 0 {
		bug.Shows("%v", findings[0])
	}
}
