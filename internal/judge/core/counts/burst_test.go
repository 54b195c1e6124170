package counts_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
)

var burstForms = map[string]string{
	"count": "at_least: 3, when: p.ch > 0",
	"sum":   "above: 2, sum: 'p.ch > 0 ? 1 : 0'",
	"all":   "when: p.ch > 0",
}

// burst has w1 and w2 turn on and off some nanoseconds apart. w3 is on throughout.
func burst(t *testing.T, form string, changes int, apart int64) (work int, transcript string) {
	s := crowdStory(t, fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, %s, %s}]", listed(numbered(3)), form))
	put := func(name string, at, channel int64) { s.Put(coretest.FrameOf(s.Draft(name, at, channel))) }
	put("w3", 0, on)
	put("w3", 2000, 0)
	for _, name := range []string{"w1", "w2"} {
		put(name, 0, off)
		for i := range changes {
			ev := s.Draft(name, 1000, [...]int64{on, off}[i%2])
			ev.Time += int64(i) * apart
			s.Put(coretest.FrameOf(ev))
		}
		put(name, 2000, 0)
	}
	s.Finish()
	return s.Work().Hits + s.Work().Trials + s.Work().Walks, scenario.Transcript(s.Verdicts)
}

func TestABurstAtOneReadingCostsInProportionAndIsReported(t *testing.T) {
	for name, form := range burstForms {
		t.Run(name, func(t *testing.T) {
			few, _ := burst(t, form, 200, 0)
			many, got := burst(t, form, 800, 0)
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
		if _, got := burst(t, form, 201, 0); !strings.Contains(got, " proven") {
			t.Errorf("%s: got\n%s", name, got)
		}
	}
}

func TestABurstOfCloseReadingsCostsInProportion(t *testing.T) {
	bug := knownbug.Open(t, "dense-burst-stops-shard")
	few, _ := burst(t, burstForms["count"], 50, 100)
	many, _ := burst(t, burstForms["count"], 200, 100)
	if many > 5*few {
		bug.Shows("50 changes take %d units of work, and 200 take %d", few, many)
	}
}
