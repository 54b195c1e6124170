package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// stepsToSettle measures work, of which each step does a fixed amount.
func (r *rig) stepsToSettle() (steps int) {
	for more := true; more; steps++ {
		var err error
		if more, err = r.Step(); err != nil {
			r.Fatal(err)
		}
	}
	return steps
}

func TestWitnessesOfAnUnmeasuredCrowdCostInProportion(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	stepsFor := func(members int) int {
		var names []string
		for i := range members {
			names = append(names, fmt.Sprint("db-", i))
		}
		r := newRig(t, "epsilon: 50ms\nrules:\n  - {name: down, over: all, processes: ["+strings.Join(names, ",")+"], when: p.ch > 0}\n")
		for _, change := range [][2]int64{{0, 0}, {10_000, 1}, {10_001, 0}, {11_000, 1}, {11_001, 0}, {12_000, 1}, {12_001, 0}, {20_000, 0}} {
			for _, name := range names {
				r.offer(frameOf(r.draft(name, change[0], ch(change[1]))))
			}
		}
		return r.stepsToSettle()
	}
	if few, many := stepsFor(200), stepsFor(800); many > 8*few {
		t.Errorf("200 members take %d steps, and 800 take %d", few, many)
	}
}

func TestAnUnmeasuredCrowdThatJoinsWithinEpsilonCostsInProportion(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	bug := knownbug.Open(t, "check-is-slow")
	stepsFor := func(members int64) int {
		r := newRig(t, "epsilon: 1s\nrules: [{name: down, over: all, processes: ['db-*'], when: p.ch > 0}]")
		for _, change := range [][2]int64{{0, 1}, {500, 0}, {1000, 1}, {1500, 0}, {20_000, 0}} {
			for i := range members {
				r.offer(frameOf(r.draft(fmt.Sprint("db-", i), change[0]+i*400/members, ch(change[1]))))
			}
		}
		r.Tick(10 * time.Second)
		return r.stepsToSettle()
	}
	if few, many := stepsFor(50), stepsFor(100); many > 4*few {
		bug.Shows("50 members take %d steps, and 100 take %d", few, many)
	}
}
