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

const returningMembers, outageSeconds = 300, 20

// outageChannels has each member's channel in each second from the first.
type outageChannels [outageSeconds + 2][returningMembers]int64

// drawOutage also names the violations.
func drawOutage(seed uint64) (channels *outageChannels, violations map[string]bool) {
	rng, channels, violations := rand.New(rand.NewPCG(seed, 34)), new(outageChannels), map[string]bool{}
	for second := range channels {
		for i := range returningMembers {
			channels[second][i] = int64(second)<<20 + rng.Int64N(40*returningMembers)
			for k, other := range channels[second][:i] {
				if other == channels[second][i] {
					violations[fmt.Sprintf("[db-%03d db-%03d] %d", k, i, second+1)] = true
				}
			}
		}
	}
	return channels, violations
}

// play has one member in twenty send its whole backlog at once, while the rest get through slowly at first.
func (c *outageChannels) play(t *testing.T, restless bool) *rig {
	const all, slow = returningMembers, returningMembers - 15
	r := newRig(t, strings.Replace(anyPairs, "10s", "1m", 1))
	r.config.EmitGroup = func(*verdict.GroupClear) {}
	r.restore()
	send := func(from, to, first, last int) {
		for i := from; i < to; i++ {
			for second := first; second <= last; second++ {
				at, channel := 1000*int64(second), int64(-1-i)
				if 0 < second && second <= len(c) {
					channel = c[second-1][i]
				}
				r.offer(frameOf(r.draft(fmt.Sprintf("db-%03d", i), at, ch(channel), around(0, 100), arrived(at))))
			}
		}
	}
	wait := func(seconds int) {
		for range 2 * seconds {
			if r.Tick(time.Second / 2); restless {
				r.restore()
			}
			r.settle()
		}
	}
	for second := range 3 {
		send(0, all, second, second)
		wait(1)
	}
	wait(outageSeconds)
	send(0, slow, 3, 3)
	send(slow, all, 3, len(c)+1)
	for second := 4; second < 10; second++ {
		wait(1)
		send(0, slow, second, second)
	}
	send(0, slow, 10, len(c)+1)
	wait(4)
	return r
}

func TestMembersThatReturnLongBeforeTheRestCostByTheirNumber(t *testing.T) {
	for seed := range 2 * *groupSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			channels, wanted := drawOutage(seed)
			steady, restless := channels.play(t, false), channels.play(t, true)
			found := map[string]bool{}
			for _, v := range steady.verdicts {
				if v.Status == verdict.Violated {
					found[fmt.Sprint(v.Processes, (v.From-t0+500*ms)/(1000*ms))] = true
				}
			}
			if !maps.Equal(found, wanted) {
				t.Errorf("found %v, want %v", found, wanted)
			}
			if raised := steady.MostPredicates(); raised > 3*returningMembers {
				t.Errorf("%d pairs were raised", raised)
			}
			if !reflect.DeepEqual(steady.verdicts, restless.verdicts) || !bytes.Equal(steady.Checkpoint(nil), restless.Checkpoint(nil)) {
				t.Error("the replicas differ")
			}
		})
	}
}
