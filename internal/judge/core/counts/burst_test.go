package counts_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
)

var burstForms = map[string]string{
	"count": "at_least: 3, when: p.ch > 0",
	"sum":   "above: 2, sum: 'p.ch > 0 ? 1 : 0'",
	"all":   "when: p.ch > 0",
}

// burst has w1 and w2 turn on and off at one reading. w3 is on throughout.
func burst(t *testing.T, form string, changes int) (work int, transcript string) {
	s := crowdStory(t, fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, %s, %s}]", listed(numbered(3)), form))
	put := func(name string, at, channel int64) { s.Put(coretest.FrameOf(s.Draft(name, at, channel))) }
	put("w3", 0, on)
	put("w3", 2000, 0)
	for _, name := range []string{"w1", "w2"} {
		put(name, 0, off)
		for i := range changes {
			put(name, 1000, [...]int64{on, off}[i%2])
		}
		put(name, 2000, 0)
	}
	s.Finish()
	return s.Work().Hits + s.Work().Trials + s.Work().Walks, scenario.Transcript(s.Verdicts)
}

func TestABurstAtOneReadingCostsInProportionAndIsReported(t *testing.T) {
	for name, form := range burstForms {
		t.Run(name, func(t *testing.T) {
			few, _ := burst(t, form, 200)
			many, got := burst(t, form, 800)
			if many > 5*few {
				t.Errorf("200 changes take %d units of work, and 800 take %d", few, many)
			}
			if !strings.Contains(got, " 1000 possible") {
				t.Errorf("got\n%s", got)
			}
		})
	}
}

func TestTheStatesThatOutlastABurstAreProven(t *testing.T) {
	for name, form := range burstForms {
		if _, got := burst(t, form, 201); !strings.Contains(got, " proven") {
			t.Errorf("%s: got\n%s", name, got)
		}
	}
}
