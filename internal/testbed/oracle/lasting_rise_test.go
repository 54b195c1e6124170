package oracle_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// In this story, the event that shows a count's stretch to be over takes no weight away. A fast clock dates one of its witnesses later.
func TestAStretchThatEndsAtARiseIsNotRepeated(t *testing.T) {
	script, d := draw(589, oracle.Features{Change: oracle.Midway, Wide: true})
	x := script.Run()
	findings, _ := withFor(agrees)(x, asCount(x, d))
	if len(findings) > 0 {
		t.Error(findings)
	}
}
