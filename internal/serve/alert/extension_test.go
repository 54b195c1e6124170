package alert

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAViolationThatResumesIsCountedOnce(t *testing.T) {
	s, first := newScene(t), proven(pair("r", verdict.Violated, 1))
	resumed := first
	resumed.Message = verdict.Resumed
	s.see(first, resumed, resumed)
	s.expect(0, "firing: r is violated by t1, t2: 1 proven, 0 possible")
	s.see(pair("r", verdict.Clear, 1))
	s.expect(time.Minute, "resolved: r is violated by t1, t2: 1 proven, 0 possible")

	// A new receiver may begin after the first verdict has expired.
	s.see(resumed)
	s.expect(0, "firing: r is violated by t1, t2: 1 proven, 0 possible")
}
