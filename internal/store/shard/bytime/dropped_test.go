package bytime

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestALateGapOfAForgottenPairCountsOnce(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b")
	r.publish(span(own, verdict.Gap, origin, origin+100*ms), span(own, verdict.None, origin+100*ms, origin+minute))
	r.forgetPairs()
	r.publish(spanIn(past.Uncertain, via, origin, origin+100*ms))
	lines := r.report(past.Always).Totals
	line := lines[slices.IndexFunc(lines, func(line past.Total) bool { return line.Processes[0] == "a" })]
	if got := line.Sums[past.Uncertain]; got != 100*ms {
		t.Errorf("%d ms are uncertain, of 100", got/ms)
	}
}

// Far more pairs and groups are idle than memory holds, so most are dropped after each round of late verdicts.
func TestTheLateSpansOfDroppedPredicatesCountAsTheirUnion(t *testing.T) {
	const predicates, rounds, length = 600, 4, 2000
	for _, c := range spanColumns {
		r, random := newRig(t, vfs.NewMem(1), "d"), rand.New(rand.NewPCG(1, uint64(c)))
		names, covered := make([]*verdict.Predicate, predicates), map[string]*[length]int64{}
		for i := range names {
			_, names[i] = countOver([]string{fmt.Sprint(i), strings.Repeat("c", 8<<10), "d"}[:2+i%2]...)
			names[i].ID, covered[fmt.Sprint(i)] = uint32(i), new([length]int64)
		}
		for round := range rounds {
			if round > 0 {
				r.catchUp()
				r.Tick(time.Duration(round)*time.Hour, 0, Limits{})
				r.reopen()
			}
			if len(r.predicates) > predicates/2 {
				t.Fatalf("%d idle predicates are kept", len(r.predicates))
			}
			for _, of := range names {
				from := random.Int64N(length / 2)
				to := from + 1 + random.Int64N(length/4)
				r.publish(spanIn(c, of, origin+from*ms, origin+to*ms))
				copy(covered[of.Processes[0]][from:to], slices.Repeat([]int64{ms}, length))
			}
		}
		for _, within := range [][2]int64{{0, length}, {333, 777}} {
			got := map[string]int64{}
			for _, line := range r.report(past.Between(origin+within[0]*ms, origin+within[1]*ms)).Totals {
				got[line.Processes[0]] = line.Sums[c]
			}
			for name, each := range covered {
				var want int64
				for _, amount := range each[within[0]:within[1]] {
					want += amount
				}
				if got[name] != want {
					t.Fatalf("in %v ms, %s has %d ms in column %d, of %d", within, name, got[name]/ms, c, want/ms)
				}
			}
		}
	}
}
