package web

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// starved is a subscription whose reads each take longer than a turn.
type starved struct{ api.Subscription }

func (s starved) Read(emit func(*verdict.Verdict)) (bool, error) {
	time.Sleep(2 * readFor)
	return s.Subscription.Read(emit)
}

func TestASlowTurnLosesNoCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := new(node)
		m := &monitor{backend: backend, network: newNetwork(plan{}), asked: time.Now()}
		publish := func(n int) {
			backend.Publish(slices.Repeat([]verdict.Verdict{apitest.Violation("r", "a", "b", time.Now().UnixNano(), true)}, n)...)
		}
		counted := func() (n int) {
			for _, count := range m.tally.chart(time.Now()).Counts["proven"] {
				n += count
			}
			return n
		}
		publish(294)
		m.read()
		m.subscription = starved{m.subscription}
		publish(250)
		for range turnsBehind {
			m.read()
		}
		if got := counted(); got != 544 || !m.skipped.IsZero() {
			t.Errorf("%d of 544 violations are counted", got)
		}
		publish(100_000)
		for range turnsBehind {
			m.read()
		}
		if got := counted(); got < 544 || m.skipped.IsZero() {
			t.Errorf("after a flood, %d violations are counted, and the skip is dated %v", got, m.skipped)
		}
	})
}

// longLived has a history that takes many turns to read, unless a window passes over its old part.
type longLived struct {
	node
	old int
}

func (*longLived) Window(_ context.Context, _ api.Filter, p past.Period) (past.Window, past.Holes, error) {
	return past.Window{Period: p}, past.Holes{}, nil
}

func (l *longLived) Subscribe(after string, filter api.Filter) (api.Subscription, error) {
	if !filter.Window.Empty() {
		after = strconv.Itoa(l.old)
	}
	s, err := l.node.Subscribe(after, filter)
	return starved{s}, err
}

func TestALateVisitorGetsTheWholeChart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &longLived{old: 50_000}
		publish := func(n int, ago time.Duration) {
			backend.Publish(slices.Repeat([]verdict.Verdict{apitest.Violation("r", "a", "b", time.Now().Add(-ago).UnixNano(), true)}, n)...)
		}
		publish(backend.old, 20*time.Minute)
		publish(522, time.Minute)
		m := &monitor{backend: backend, network: newNetwork(plan{}), asked: time.Now()}
		for range 2 * turnsBehind {
			publish(1, 0)
			m.read()
		}
		counted := 0
		for _, n := range m.tally.chart(time.Now()).Counts["proven"] {
			counted += n
		}
		if want := 522 + 2*turnsBehind; counted != want || !m.skipped.IsZero() {
			t.Errorf("%d of %d violations are counted, with a skip at %v", counted, want, m.skipped)
		}
	})
}

func TestACountColoursOnlyTheMembersThatItCites(t *testing.T) {
	m := &monitor{backend: new(node), network: newNetwork(plan{}), reading: news, witnesses: witnesses{}}
	v := apitest.Violation("r", "b", "d", 0, true)
	v.Predicate = &verdict.Predicate{Rule: "r", Processes: []string{"a", "b", "c", "d"}}
	v.Intervals = []verdict.Interval{{Stream: event.Stream{Process: "b"}}, {Stream: event.Stream{Process: "d"}}}
	m.network.ring(v.Processes, func(*edge) {})
	m.add(&v)
	var coloured []string
	for i, colour := range m.network.paint(&api.Status{Violated: []api.PredicateStatus{{Rule: "r", Processes: v.Processes, Certainty: "proven"}}}, m.witnesses) {
		if ends := m.network.edges[i].ends; colour != 0 {
			coloured = append(coloured, m.network.names[ends[0]], m.network.names[ends[1]])
		}
	}
	if coloured = slices.Compact(coloured); !slices.Equal(coloured, []string{"b", "d"}) {
		t.Errorf("b and d are cited, and %v are coloured", coloured)
	}
}

// stateless cannot read its processes' states.
type stateless struct{ node }

func (*stateless) Processes(context.Context, []string) ([]past.Process, error) {
	return nil, context.DeadlineExceeded
}

func TestAStretchIsNotBlamedOnItsFirstMembersForGood(t *testing.T) {
	one := rules.Count{AtLeast: 1}
	set := &rules.Set{Rules: []rules.Rule{{Name: "brief", Count: one}, {Name: "long", Over: rules.All, When: "p.down", Count: one, Lasts: true}}}
	m := &monitor{backend: new(stateless), witnesses: witnesses{"brief": {members: []string{"b"}}, "long": {members: []string{"b"}}}}
	for rule, want := range map[string][]string{"brief": {"b"}, "long": {}} {
		p := api.PredicateStatus{Rule: rule, Processes: []string{"a", "b"}, Certainty: "proven"}
		cited := m.witnesses.with(m.culprits(t.Context(), &api.Status{Violated: []api.PredicateStatus{p}}, set))
		if got := cited.atFault(p); !slices.Equal(got, want) {
			t.Errorf("%s is blamed on %v", rule, got)
		}
	}
}

// searchable finds the newest verdict that a filter accepts.
type searchable struct{ node }

func (s *searchable) Newest(_ context.Context, search api.Search) (found api.Found, _ error) {
	for _, v := range slices.Backward(s.State().Verdicts) {
		if search.Filter.Accepts(&v) {
			return api.Found{Verdicts: []api.FoundVerdict{{Verdict: v, Cursor: v.Message}}}, nil
		}
	}
	return found, nil
}

func TestTheEvidenceForANewDoubtIsNotThatOfAnOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, name := new(searchable), &verdict.Predicate{Rule: "r", Processes: []string{"a", "b"}}
		backend.Publish(verdict.Verdict{Predicate: name, Status: verdict.Uncertain, Message: "old"}, verdict.Verdict{Predicate: name, Status: verdict.Clear})
		time.AfterFunc(900*time.Millisecond, func() { backend.Publish(verdict.Verdict{Predicate: name, Status: verdict.Uncertain, Message: "new"}) })
		m := &monitor{backend: backend, searching: semaphore.NewWeighted(1)}
		status := &api.Status{Uncertain: []api.PredicateStatus{{Rule: "r", Processes: name.Processes}}}
		if found, err := m.findEvidence(t.Context(), status, nil, name.Processes); err != nil || len(found.Verdicts) != 1 || found.Verdicts[0].Cursor != "new" {
			t.Errorf("got %+v, %v", found, err)
		}
	})
}
