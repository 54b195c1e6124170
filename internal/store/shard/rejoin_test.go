package shard_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestAReaderOfALostFutureRejoinsWhereTheRestoreBegan(t *testing.T) {
	const last = 50
	eras := shard.Eras{{After: 0, ID: 1}, {After: 10, ID: 2}, {After: 20, ID: 3}, {After: 30, ID: 4}}
	for _, c := range []struct {
		ordinal uint64
		era     uint32
		want    uint64
	}{{25, 2, 20}, {40, 2, 20}, {90, 2, 20}, {90, 4, last}, {25, 9, 20}, {90, 9, 30}, {90, 0, 30}} {
		if got := eras.Rejoin(c.ordinal, c.era, last); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	if got := shard.Eras(nil).Rejoin(90, 9, last); got != last {
		t.Errorf("with no eras, got %d", got)
	}
}
