package host

import (
	"maps"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestOneReplicaAtMostGivesWayInATie(t *testing.T) {
	at := func(index uint64, judge int, saved uint64, sum uint32) Answer {
		return Answer{index, shard.Digest{Judge: judge, Saved: saved, Sum: sum}}
	}
	for name, c := range map[string]struct {
		answers map[uint64]Answer
		yields  []uint64
	}{
		"three differ":          {map[uint64]Answer{1: at(9, 5, 4, 1), 2: at(9, 5, 4, 2), 3: at(9, 5, 4, 3)}, []uint64{3}},
		"one has saved less":    {map[uint64]Answer{1: at(9, 5, 3, 1), 2: at(9, 5, 4, 2), 3: at(9, 5, 4, 3)}, []uint64{1}},
		"two against two":       {map[uint64]Answer{1: at(9, 5, 4, 1), 2: at(9, 5, 4, 2), 3: at(9, 5, 4, 1), 4: at(9, 5, 4, 2)}, []uint64{4}},
		"the third is behind":   {map[uint64]Answer{1: at(9, 5, 4, 1), 2: at(9, 5, 4, 2), 3: at(8, 5, 4, 3)}, nil},
		"one has another judge": {map[uint64]Answer{1: at(9, 5, 4, 1), 2: at(9, 6, 4, 2), 3: at(9, 5, 4, 3)}, nil},
		"two agree":             {map[uint64]Answer{1: at(9, 5, 4, 1), 2: at(9, 5, 4, 2), 3: at(9, 5, 4, 2)}, nil},
	} {
		var yields []uint64
		for id, own := range c.answers {
			others := maps.Clone(c.answers)
			delete(others, id)
			if tally := count(id, own, others); tally.yields() {
				yields = append(yields, id)
			}
		}
		if !slices.Equal(yields, c.yields) {
			t.Errorf("%s: %v give way, want %v", name, yields, c.yields)
		}
	}
}
