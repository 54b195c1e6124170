package detect_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// After an outage of 20 s, one in twenty of a group sends its whole backlog at once. The rest get through slowly at first.
func TestMembersThatReturnLongBeforeTheRestCostByTheirNumber(t *testing.T) {
	const members, outage, early = 300, 20, 15
	for seed := range 2 * *groupSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, channels, wanted := rand.New(rand.NewPCG(seed, 34)), [outage + 2][members]int64{}, map[string]bool{}
			for second := range channels {
				for i := range members {
					channels[second][i] = int64(second)<<20 + rng.Int64N(40*members)
					for k, other := range channels[second][:i] {
						if other == channels[second][i] {
							wanted[fmt.Sprintf("[db-%03d db-%03d] %d", k, i, second+1)] = true
						}
					}
				}
			}
			source := strings.Replace(anyPairs, "10s", "1m", 1)
			steady, restless := newRig(t, source), newRig(t, source)
			for _, r := range []*rig{steady, restless} {
				r.config.EmitGroup = func(*verdict.GroupClear) {}
				r.restore()
				send := func(from, to, first, last int) {
					for i := from; i < to; i++ {
						for second := first; second <= last; second++ {
							at, channel := 1000*int64(second), int64(-1-i)
							if 0 < second && second <= len(channels) {
								channel = channels[second-1][i]
							}
							r.offer(frameOf(r.draft(fmt.Sprintf("db-%03d", i), at, ch(channel), around(0, 100), arrived(at))))
						}
					}
				}
				wait := func(seconds int) {
					for range 2 * seconds {
						if r.Tick(time.Second / 2); r == restless {
							r.restore()
						}
						r.settle()
					}
				}
				for second := range 3 {
					send(0, members, second, second)
					wait(1)
				}
				wait(outage)
				send(0, members-early, 3, 3)
				send(members-early, members, 3, len(channels)+1)
				for second := 4; second < 10; second++ {
					wait(1)
					send(0, members-early, second, second)
				}
				send(0, members-early, 10, len(channels)+1)
				wait(4)
			}
			found := map[string]bool{}
			for _, v := range steady.verdicts {
				if v.Status == verdict.Violated {
					found[fmt.Sprint(v.Processes, (v.From-t0+500*ms)/(1000*ms))] = true
				}
			}
			if !maps.Equal(found, wanted) {
				t.Errorf("found %v, want %v", found, wanted)
			}
			if raised := steady.MostPredicates(); raised > 3*members {
				t.Errorf("%d pairs were raised", raised)
			}
			if !reflect.DeepEqual(steady.verdicts, restless.verdicts) || !bytes.Equal(steady.Checkpoint(nil), restless.Checkpoint(nil)) {
				t.Error("the replicas differ")
			}
		})
	}
}
