package oracle_test

import (
	"slices"
	"testing"
)

func TestAMessagesDoubtEndsOnceItsClockIsSetRight(t *testing.T) {
	for _, c := range []struct {
		world string
		seed  uint64
		holds property
	}{
		{"slews", 2093, agrees},
		{"slews", 3147, agrees},
		{"slews-slow", 2126, batchesAlike},
	} {
		script, d := draw(c.seed, badWorlds[slices.IndexFunc(badWorlds, func(w world) bool { return w.name == c.world })].Features)
		if findings, _ := c.holds(script.Run(), d); len(findings) > 0 {
			t.Errorf("%s %d: %v", c.world, c.seed, findings[0])
		}
	}
}
