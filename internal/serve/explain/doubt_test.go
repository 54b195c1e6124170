package explain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// An excerpt leaves out the middle of a long interval, and the time left out is no part of a step.
func TestALeapIsToldAtItsTrueSizeHoweverLongAgoItWas(t *testing.T) {
	const origin = 1_000_000
	var lines []string
	for ms := origin; ms < origin+20_000; ms += 200 {
		a, b, lead := "", "", 0
		if ms == origin {
			a, b = `,"state":{"x":1}`, `,"state":{"x":2}`
		} else if ms >= origin+8000 {
			lead = 3000
		}
		lines = append(lines, fmt.Sprintf(`a %d "arrived":%d000000%s`, ms+lead, ms, a), fmt.Sprintf(`b %d "arrived":%[1]d000000%s`, ms, b))
	}
	m, doubts := newMonitor(t, []byte(sameState), script(lines...)), 0
	for i, v := range m.verdicts {
		if v.Reason != verdict.Skew {
			continue
		}
		doubts++
		e := m.explain(t, i)
		if !strings.Contains(e.Why, "at least 3s ahead") {
			t.Errorf("%s is explained by: %s", e.Verdict, e.Why)
		}
		for _, p := range e.Lanes[0].Events {
			if p.Note == "clock step" && p.Seq != 41 {
				t.Errorf("the timeline of %s has a step at seq %d", e.Verdict, p.Seq)
			}
		}
	}
	if doubts == 0 {
		t.Error("the leap made nothing uncertain")
	}
}

func TestAClockThatStepsALittleAheadIsNamed(t *testing.T) {
	const origin = 1_000_000
	for _, step := range []int{50, 400} {
		var lines []string
		for ms := origin; ms < origin+6000; ms += 100 {
			a, b, lead := "", "", 0
			if ms == origin {
				a, b = `,"state":{"x":1}`, `,"state":{"x":2}`
			} else if ms >= origin+2000 {
				lead = step
			}
			lines = append(lines, fmt.Sprintf(`a %d "arrived":%d000000%s`, ms+lead, ms, a), fmt.Sprintf(`b %d "arrived":%[1]d000000%s`, ms, b))
		}
		m, doubts := newMonitor(t, []byte(sameState), script(lines...)), 0
		for i, v := range m.verdicts {
			if v.Reason != verdict.Skew {
				continue
			}
			doubts++
			if e := m.explain(t, i); !strings.Contains(e.Why, "a's clock") || !strings.Contains(e.Why, fmt.Sprint(step, "ms")) {
				t.Errorf("%s is explained by: %s", e.Verdict, e.Why)
			}
		}
		if doubts == 0 {
			t.Errorf("a step of %d ms made nothing uncertain", step)
		}
	}
}
