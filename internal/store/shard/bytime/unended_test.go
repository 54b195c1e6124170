package bytime

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestNoUnsavedVerdictEndsAViolationInATie(t *testing.T) {
	for seed := range uint64(20) {
		r, random, at := newRig(t, vfs.NewMem(1), "d"), rand.New(rand.NewPCG(seed, 0)), origin
		predicates, standing := []*verdict.Predicate{pair(0, "clash"), pair(1, "clash"), pair(2, "clash")}, [][3]uint64{{}}
		for ordinal := uint64(1); ordinal <= 30; ordinal++ {
			i, now := random.IntN(3), standing[ordinal-1]
			if at += (10 + random.Int64N(200)) * ms; random.IntN(2) == 0 {
				now[i] = ordinal
				r.publish(verdict.Verdict{Predicate: predicates[i], Status: verdict.Violated, From: at})
			} else {
				now[i] = 0
				r.publish(span(predicates[i], verdict.None, at, at+5*ms))
			}
			standing = append(standing, now)
		}
		for saved, ordinals := range standing {
			got, err := r.view().Unended(uint64(saved), at)
			r.must(err)
			want := slices.DeleteFunc(slices.Sorted(slices.Values(ordinals[:])), func(ordinal uint64) bool { return ordinal == 0 })
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("seed %d: with %d saved, %v stand, and %v are found", seed, saved, want, got)
			}
		}
	}
}
