package shard_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestAReaderOfALostFutureRejoinsWhereTheRestoreBegan(t *testing.T) {
	const last = 50
	// The leader of era 1 leads again from verdict 15.
	eras := shard.Eras{{After: 5, ID: 1}, {After: 10, ID: 2}, {After: 15, ID: 1}, {After: 20, ID: 3}, {After: 30, ID: 4}}
	for name, c := range map[string]struct {
		trail []uint32
		want  uint64
	}{
		"its era was cut short":                  {[]uint32{1, 2}, 20},
		"its era is lost, and two have followed": {[]uint32{1, 2, 8, 9}, 20},
		"none has begun since the restore":       {[]uint32{1, 2, 3, 4}, last},
		"the backup is of an earlier release":    {[]uint32{9}, 5},
	} {
		if got := eras.Rejoin(c.trail, last); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
	if got := shard.Eras(nil).Rejoin([]uint32{9}, last); got != last {
		t.Errorf("with no eras, got %d", got)
	}
}

func TestATrailHoldsOnlyErasThatWereEntered(t *testing.T) {
	eras := shard.Eras{{After: 0, ID: 1}, {After: 10, ID: 2}, {After: 20, ID: 3}}
	if got := eras.Extend([]uint32{7, 1}, 20); !slices.Equal(got, []uint32{7, 1, 2}) {
		t.Errorf("got %v", got)
	}
	var trail []uint32
	for id := range uint32(5000) {
		trail = shard.Eras{{ID: id}}.Extend(trail, 1)
	}
	if len(trail) != 1024 || trail[1023] != 4999 {
		t.Errorf("it holds %d, up to %d", len(trail), trail[len(trail)-1])
	}
}
