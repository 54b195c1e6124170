package explain

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func (m *monitor) Ending(_ context.Context, stream event.Stream, seq uint64) (past.Ending, error) {
	r := m.saved.Reader(stream.Process)
	return r.Ending(stream, seq, uint64(m.position(stream, seq))), r.Err()
}

func TestEvidenceSaysWhenAViolationEnded(t *testing.T) {
	held := []string{`a 0 "state":{"x":1}`, `b 10 "state":{"x":1}`}
	for ms := 20; ms <= 60_000; ms += 20 {
		held = append(held, fmt.Sprint("a ", ms), fmt.Sprint("b ", ms))
	}
	const lost = "It was last known to hold at 1970-01-01T00:01:00.000000000Z, after 59.99s. The state of a is unknown from then on."
	for name, c := range map[string]struct{ last, want string }{
		"a new state":    {`a 61000 "state":{"x":2}`, "It ended at 1970-01-01T00:01:01.000000000Z, after 1m0.99s."},
		"a gap":          {`a 61000 "gap":true,"state":{"x":1}`, lost},
		"a restart":      {`a 61000 "incarnation":2,"seq":1,"state":{"x":1}`, lost},
		"a retirement":   {"", lost},
		"the last event": {`a 62000 "last":true`, "It ended at 1970-01-01T00:01:02.000000000Z, after 1m1.99s."},
	} {
		trace := script(slices.DeleteFunc(slices.Concat(held, []string{c.last, "b 70000"}), func(line string) bool { return line == "" })...)
		m := newMonitor(t, []byte(sameState), bytes.Replace(trace, []byte(`"seq":3002,"time":61000000000,"incarnation"`), []byte(`"time":61000000000,"incarnation"`), 1))
		i := m.first(verdict.Violated)
		e := m.explain(t, i)
		if !m.verdicts[i].Intervals[0].Open || e.Course == nil || e.Course.Text != c.want || e.Reaches[0].Unknown != (c.want == lost) ||
			c.want == lost && e.Course.Ended != nil || c.want != lost && *e.Reaches[0].Until != *e.Course.Ended {
			t.Errorf("%s: %s has the course %+v, want %q", name, e.Verdict, e.Course, c.want)
		}
	}
}
