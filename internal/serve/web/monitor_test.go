package web

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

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
