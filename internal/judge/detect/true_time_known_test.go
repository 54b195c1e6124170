package detect_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

func TestTwoReturnsInTurnDelayNoViolationOfTheOthers(t *testing.T) {
	if playShows(t, 8103407, "late verdict at 29600 for 19500") {
		t.Error("it comes after 10.1 s")
	}
}

// playShows reports whether a story has a fault. Any other fails the test.
func playShows(t *testing.T, seed uint64, fault string) bool {
	err := truetime.Draw(seed).Unsettle().Perform(t, nil).Fault()
	if err != nil && err.Error() != fault {
		t.Error(err)
	}
	return fmt.Sprint(err) == fault
}
