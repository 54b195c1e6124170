package explain

import (
	"strconv"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// later is the verdicts after a cursor.
type later struct {
	api.Subscription
	verdicts []*verdict.Verdict
}

func (m *monitor) Subscribe(after string, _ api.Filter) (api.Subscription, error) {
	i, err := strconv.Atoi(after)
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
