package poll

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// The member leads while its second request hangs. Its answers, and --no-answer, say that it does not.
func TestOneHungRequestDoesNotJoinTheAnswersAroundIt(t *testing.T) {
	bug := knownbug.Open(t, "poll-timeout-is-watched")
	const began, ended = 250 * time.Millisecond, 1250 * time.Millisecond
	holdsThroughout := func(timedOut bool) bool {
		s := newSampler(250*time.Millisecond, time.Second)
		poll := func(from, to time.Duration, hung bool) []report {
			return s.take(sample{reading{wall: int64(from)}, reading{wall: int64(to)}, `{"leader":false}`, hung})
		}
		poll(0, time.Millisecond, false)
		poll(began, ended, timedOut)
		reports := poll(ended, ended+time.Millisecond, false)
		return len(reports) == 1 && reports[0].held
	}
	if holdsThroughout(false) {
		t.Fatal("a slow answer leaves no gap")
	}
	if holdsThroughout(true) {
		bug.Shows("the state is reported as held through %v in which it was not seen", ended-began)
	}
}
