package explain

import (
	"cmp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// later is the verdicts after a cursor.
type later struct {
	api.Subscription
	verdicts []*verdict.Verdict
}

func (m *monitor) Subscribe(after string, _ api.Filter) (api.Subscription, error) {
	i, err := strconv.Atoi(cmp.Or(after, "-1"))
	return later{verdicts: m.verdicts[i+1:]}, err
}

func (later) Bound() {}
func (later) Close() {}

func (l later) Read(emit func(*verdict.Verdict)) (more bool, err error) {
	for _, v := range l.verdicts {
		emit(v)
	}
	return false, nil
}

func TestAStretchIsExplainedBeyondItsCitedStates(t *testing.T) {
	trace := script(`a 0 "state":{"x":1}`, `b 0 "state":{"x":2}`, `b 100 "state":{"x":1}`, `b 150 "state":{"x":1,"y":1}`, `a 260 "state":{"x":1,"y":2}`,
		`b 900 "state":{"x":2}`, `b 2000 "state":{"x":1}`, `b 2050 "state":{"x":2}`, "a 3000", "b 3000")
	m := newMonitor(t, []byte("epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], for: 200ms, when: a.x == b.x}]"), trace)
	e := m.explain(t, m.first(verdict.Violated))
	if !e.Reproduced || !strings.Contains(e.Why, "unbroken for 200ms") || !strings.HasSuffix(e.Course.Text, "after 800ms.") {
		t.Errorf("reproduced: %t; %s %s", e.Reproduced, e.Why, e.Course.Text)
	}
	if e = m.explain(t, len(m.verdicts)-1); !e.Reproduced || !strings.HasPrefix(e.Why, "Clear: the condition cannot have held unbroken for 200ms") {
		t.Errorf("reproduced: %t; %s", e.Reproduced, e.Why)
	}
}

func TestAStretchEndsWhereItsProcessesClose(t *testing.T) {
	const pair, all = "over: pairs, when: a.x == b.x", "over: all, when: p.x == 1"
	for _, c := range []struct{ rule, midway, want string }{
		{pair + ", processes: [a, b]", "a 500", "It ended at"},
		{pair + ", processes: ['?']", "a 500", "It ended at"},
		{pair + ", processes: [a, b]", `a 500 "state":{"x":1,"y":1}`, "It ended by"},
		{all + ", processes: [a, b]", "a 500", "It was last known to hold"},
	} {
		trace := script(`a 0 "state":{"x":1}`, `b 0 "state":{"x":1}`, c.midway, "b 500", `a 900 "last":true`, `b 900 "last":true`)
		m := newMonitor(t, []byte("epsilon: 5ms\nrules: [{name: r, for: 200ms, "+c.rule+"}]"), trace)
		first := m.first(verdict.Violated)
		if !strings.Contains(c.rule, "?") {
			// A cluster waits for listed processes to restart, and publishes no more.
			m.verdicts = m.verdicts[:first+1]
		}
		if got := m.explain(t, first).Course; !strings.HasPrefix(got.Text, c.want) || !got.AtLeast && got.Lasted != api.Duration(900*time.Millisecond) {
			t.Errorf("%s: %s", c.rule, got.Text)
		}
	}
}
