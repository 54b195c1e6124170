package oracle_test

import (
	"slices"
	"testing"
)

func TestDoubtEndsForAClockThatSlewedBackBeforeItsLastFrame(t *testing.T) {
	worlds := slices.Concat(badWorlds, unboundedBadWorlds)
	script, d := draw(23341, worlds[slices.IndexFunc(worlds, func(w world) bool { return w.name == "slews-slow" })].Features)
	if findings, _ := agrees(script.Run(), d); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}
