package counts_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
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
	for name, form := range burstForms {
		few, _ := burst(t, form, 500, 100)
		many, got := burst(t, form, 2000, 100)
		if many > 5*few || strings.Count(got, " possible") != 1000 {
			t.Errorf("%s: 500 changes take %d units of work, and 2000 take %d for %d violations", name, few, many, strings.Count(got, " possible"))
		}
	}
}

// w2's clock is 4 ms fast, so that w1 has had a hundred other states by the label at which their witness begins.
func TestAWitnessIsFoundAndProvenDeepInABurst(t *testing.T) {
	for name, form := range burstForms {
		for _, overlaps := range []bool{true, false} {
			s := crowdStory(t, fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, %s, %s}]", listed(numbered(3)), form))
			put := func(name string, at, micros, channel int64, heard ...*event.Event) *event.Event {
				ev := s.Draft(name, at, channel, heard...)
				ev.Time += micros * 1000
				s.Put(coretest.FrameOf(ev))
				return ev
			}
			put("w1", 0, 0, off)
			put("w2", 0, 0, off)
			ready := put("w3", 0, 0, on)
			said := put("w1", 1000, 0, on, ready)
			if !overlaps {
				said = put("w1", 1000, 1, off)
			}
			said = put("w2", 1004, 2, on, said)
			said = put("w2", 1004, 4, off, put("w1", 1000, 3, 0, said))
			for i := range int64(201) {
				said = put("w1", 1000, 5+i, [...]int64{off, on}[i%2], slices.DeleteFunc([]*event.Event{said}, func(ev *event.Event) bool { return ev.Process == "w1" })...)
			}
			put("w3", 2000, 0, 0, said)
			put("w1", 2000, 0, 0)
			put("w2", 2000, 0, 0)
			got := scenario.Transcript(s.Finish())
			if strings.Contains(got, " proven") != overlaps || strings.Contains(got, "possible") || strings.Contains(got, "skew") && !overlaps {
				t.Errorf("%s: with an overlap %t, got\n%s", name, overlaps, got)
			}
		}
	}
}

// w1 and w2 hand a lock back and forth, while w3 comes and goes unheard. Only once, long before the end, does w2 not wait for its turn.
func TestNoBurstIsTooLongToBeSearchedWhole(t *testing.T) {
	const turns = 300
	for name, form := range burstForms {
		for _, c := range []struct{ apart, slip int64 }{{100, 20}, {100, -1}, {0, 20}, {0, -1}} {
			s := crowdStory(t, fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, %s, %s}]", listed(numbered(3)), form))
			put := func(name string, at, nanos, channel int64, heard ...*event.Event) *event.Event {
				ev := s.Draft(name, at, channel, heard...)
				ev.Time += nanos
				s.Put(coretest.FrameOf(ev))
				return ev
			}
			put("w1", 0, 0, off)
			put("w3", 0, 0, off)
			lock := put("w2", 0, 0, off)
			for i := range int64(turns) {
				took := put("w1", 1000, 4*i*c.apart, on, lock)
				if lock = put("w1", 1000, (4*i+1)*c.apart, off); i == c.slip {
					lock = took
				}
				put("w2", 1000, (4*i+2)*c.apart, on, lock)
				lock = put("w2", 1000, (4*i+3)*c.apart, off)
			}
			put("w3", 1001, 0, on)
			put("w3", 1002, 0, off)
			for name := range strings.FieldsSeq(numbered(3)) {
				put(name, 2000, 0, 0)
			}
			got := scenario.Transcript(s.Finish())
			if strings.Contains(got, "possible") != (c.slip >= 0) || c.slip < 0 && strings.Contains(got, "skew") {
				t.Errorf("%s %+v: got\n%s", name, c, got)
			}
		}
	}
}
