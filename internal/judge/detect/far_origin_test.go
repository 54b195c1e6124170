package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// Arrivals do not show that a is 3 s fast, since each of its frames takes as long.
func TestAChainCountsFromAnOriginThatIsSecondsAheadUnderAFarDrag(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "far-origin")
	r := newRig(t, clash)
	r.send("a", 0, ch(1), arrived(1))
	r.send("b", 0, ch(2), arrived(1))
	r.send("c", 0, heard(r.send("d", day, arrived(1))), arrived(1))
	r.send("b", 102, heard(r.send("c", 101, heard(r.send("a", 3100, arrived(3101))), arrived(102))), untimed, arrived(103))
	r.send("a", 5000, arrived(5001))
	r.send("b", 5000, arrived(5001))
	if r.finish(); strings.HasSuffix(r.transcript(), "clear 0-5000") {
		bug.Shows("a chain that was 3 s early lies in clear time")
	}
	r.expect("clash uncertain skew 0-5000")
}
