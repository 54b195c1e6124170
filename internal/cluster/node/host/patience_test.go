package host

import (
	"testing"
	"time"
)

func TestBatchesAreProposedAgainSoonHoweverManyWereLost(t *testing.T) {
	b, last := batcher{patience: commitRetry}, time.Duration(0)
	for now := time.Duration(0); now < 5*time.Minute; now += stepEvery {
		if after, _ := b.next(0, now); after == 0 {
			b.flights, last = []flight{{0, 10, 100}}, now
		} else if now-last > 5*time.Second {
			t.Fatalf("none is proposed from %v to %v", last, now)
		}
	}
}
