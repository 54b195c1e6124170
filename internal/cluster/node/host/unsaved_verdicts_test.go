package host

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// A verdict here stands for a kilobyte, and the clock is the test's. A batch is saved one round trip after it is proposed.
func TestVerdictsAreSavedAsFastAsTheyComeBetweenDistantNodes(t *testing.T) {
	t.Parallel()
	const roundTrip, perSecond, perBatch = 100 * time.Millisecond, 30_000, batchBytes >> 10
	bug := knownbug.Open(t, "verdicts-queue-without-refusal")
	b, saved := batcher{patience: commitRetry}, uint64(0)
	for now := roundTrip; now < time.Minute; now += roundTrip {
		found := uint64(now.Seconds() * perSecond)
		if late := time.Duration(found-saved) * time.Second / perSecond; late > 10*time.Second {
			bug.Shows("after %v the verdicts are %v late", now, late)
		}
		for after, room := b.next(saved, now); room && after < found; after, room = b.next(saved, now) {
			last := min(after+perBatch, found)
			b.flights = append(b.flights, flight{after, last, int(last-after) << 10})
		}
		saved = b.flights[len(b.flights)-1].last
	}
}
