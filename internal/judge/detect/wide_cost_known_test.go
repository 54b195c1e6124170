package detect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// Each step does a fixed amount of work.
func TestWitnessesOfAnUnmeasuredCrowdCostInProportion(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	bug := knownbug.Open(t, "check-is-slow")
	stepsFor := func(members int) (steps int) {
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
		for more := true; more; steps++ {
			var err error
			if more, err = r.Step(); err != nil {
				t.Fatal(err)
			}
		}
		return steps
	}
	if few, many := stepsFor(200), stepsFor(800); many > 8*few {
		bug.Shows("200 members take %d steps, and 800 take %d", few, many)
	}
}
