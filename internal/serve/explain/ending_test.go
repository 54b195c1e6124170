package explain

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func (m *monitor) Ending(_ context.Context, stream event.Stream, seq uint64) (detect.Ending, error) {
	return m.detector.Ending(stream, seq)
}

func TestEvidenceSaysWhenAViolationEnded(t *testing.T) {
	held := []string{`a 0 "state":{"x":1}`, `b 10 "state":{"x":1}`}
	for ms := 20; ms <= 60_000; ms += 20 {
		held = append(held, fmt.Sprint("a ", ms), fmt.Sprint("b ", ms))
	}
	for name, c := range map[string]struct{ last, want string }{
		"a new state":    {`a 61000 "state":{"x":2}`, "It ended at 1970-01-01T00:01:01.000000000Z, after 1m0.99s."},
		"a gap":          {`a 61000 "gap":true,"state":{"x":1}`, "It ended at 1970-01-01T00:01:00.000000000Z, after 59.99s."},
		"the last event": {`a 62000 "last":true`, "It ended at 1970-01-01T00:01:02.000000000Z, after 1m1.99s."},
	} {
		m := newMonitor(t, []byte(sameState), script(slices.Concat(held, []string{c.last, "b 70000"})...))
		i := m.first(verdict.Violated)
		e := m.explain(t, i)
		if !m.verdicts[i].Intervals[0].Open || e.Course == nil || e.Course.Text != c.want || *e.Reaches[0].Until != *e.Course.Ended {
			t.Errorf("%s: %s has the course %+v, want %q", name, e.Verdict, e.Course, c.want)
		}
	}
}
