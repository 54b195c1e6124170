package lag

import (
	"slices"
	"testing"
	"time"
)

// weigh has three replicas look every 40 ms for a minute. late gives a replica's lateness in ms at a second and
// look, or -1 while it is down. It returns the seconds in which each was slow at some time.
func weigh(t *testing.T, late func(replica, second, look int) int) (slow [3][]int) {
	t.Helper()
	var delays [3]Delay
	for look := range 60 * 25 {
		second, told := look/25, delays
		for i := range delays {
			var others []Standing
			for j := range told {
				if j != i && late(j, second, look) >= 0 {
					others = append(others, told[j].Standing)
				}
			}
			if late(i, second, look) < 0 {
				delays[i].Excuse(true, time.UnixMilli(int64(40*look)))
			}
			delays[i].Look(time.Duration(max(late(i, second, look), 0))*time.Millisecond, others, time.UnixMilli(int64(40*look)))
			if delays[i].Slow && !slices.Contains(slow[i], second) {
				slow[i] = append(slow[i], second)
			}
			if delays[i].Slow && delays[(i+1)%3].Slow {
				t.Fatalf("two are slow at %d s", second)
			}
		}
	}
	return slow
}

func TestWhichReplicaIsSlow(t *testing.T) {
	t.Parallel()
	// stutter is 30 ms late at every other look.
	stutter := func(holds bool, look int) int {
		if holds {
			return look % 2 * 30
		}
		return 0
	}
	type seconds struct{ first, last int }
	for name, c := range map[string]struct {
		late func(replica, second, look int) int
		want [3]seconds
	}{
		"one long stall": {late: func(r, _, look int) int { return 3000 * stutter(r == 0 && look == 101, look) }},
		"all alike":      {late: func(_, _, look int) int { return stutter(true, look) }},
		"two of three":   {late: func(r, _, look int) int { return stutter(r < 2, look) }},
		"one, for a while": {
			func(r, s, look int) int { return stutter(r == 0 && s >= 5 && s < 20, look) }, [3]seconds{{5, 31}},
		},
		"one, and then another": {
			func(r, s, look int) int { return stutter(r == 0 && s < 10 || r == 1 && s >= 10, look) }, [3]seconds{{1, 12}, {12, 59}},
		},
		"one, until another is down": {
			func(r, s, look int) int {
				if r == 1 && s >= 10 {
					return -1
				}
				return stutter(r == 0, look)
			}, [3]seconds{{1, 9}},
		},
		"late on its way down and back": {late: func(r, _, look int) int {
			if r == 0 && look >= 107 && look < 110 {
				return -1
			}
			return 2 * stutter(r == 0 && look >= 100 && look < 150, 1)
		}},
	} {
		for i, slow := range weigh(t, c.late) {
			var got seconds
			if len(slow) > 0 {
				got = seconds{slow[0], slow[len(slow)-1]}
			}
			if got != c.want[i] || len(slow) > 0 && len(slow) != got.last-got.first+1 {
				t.Errorf("%s: replica %d is slow in the seconds %v, want %v", name, i, slow, c.want[i])
			}
		}
	}
}
