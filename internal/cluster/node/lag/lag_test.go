package lag

import (
	"slices"
	"testing"
	"time"
)

const limit, life, step = 100, 600, 20

// watch compares two replicas at each step, for a time in ms. It returns when the gauge's answer changed.
func watch(end int, own func(now int) int, other func(now int) (count int, answers bool)) (changes []int) {
	g, was := Gauge{Limit: limit * time.Millisecond}, false
	for now := 0; now < end; now += step {
		at := time.UnixMilli(int64(now))
		if g.Behind(uint64(own(now)), at) != was {
			changes, was = append(changes, now), !was
		}
		if count, answers := other(now); answers {
			g.Hear(uint64(count), at, life*time.Millisecond)
		}
	}
	return changes
}

func TestWhenAReplicaIsBehind(t *testing.T) {
	t.Parallel()
	steady := func(now int) (int, bool) { return now, true }
	stalls := func(now int) int { return min(now, 1000) }
	// late is so far behind in each second.
	late := func(by ...int) func(int) int {
		return func(now int) int { return max(now-by[now/1000], 0) }
	}
	for name, c := range map[string]struct {
		own   func(int) int
		other func(int) (int, bool)
		want  []int
	}{
		"within the limit":          {late(80, 100, 80), steady, nil},
		"stalled":                   {stalls, steady, []int{1000 + step + limit}},
		"stalled with all the rest": {stalls, func(now int) (int, bool) { return stalls(now), true }, nil},
		"hovering at the limit":     {late(120, 80, 40), steady, []int{step + limit, 2000}},
		"left alone":                {stalls, func(now int) (int, bool) { return now, now <= 1500 }, []int{1000 + step + limit, 1500 + life + step}},
	} {
		if got := watch(3000, c.own, c.other); !slices.Equal(got, c.want) {
			t.Errorf("%s: the answer changed at %v ms, not at %v", name, got, c.want)
		}
	}
}
