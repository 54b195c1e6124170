package alert

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// largeSet returns rules of which one set has 400 with long labels, and their violations by long names. JSON writes each '<' in six bytes.
func largeSet(t *testing.T) (*rules.Set, []verdict.Verdict) {
	t.Helper()
	source := "epsilon: 5ms\nrules:\n- {name: clash, over: pairs, processes: [t*], when: a.v == b.v}\n"
	var violations []verdict.Verdict
	for i := range 400 {
		source += fmt.Sprintf("- {name: r%d, set: db, over: pairs, processes: [db*], when: a.v == b.v, labels: {t: '%s'}}\n", i, strings.Repeat("<", 500))
		for j := range 5 {
			name := func(k int) string { return fmt.Sprint("db", k, strings.Repeat("<", 250)) }
			violations = append(violations, verdict.Verdict{Predicate: &verdict.Predicate{Rule: fmt.Sprint("r", i), Processes: []string{name(j), name(j + 1)}}, Status: verdict.Violated})
		}
	}
	set, err := rules.ParseSaved([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	return set, violations
}

// strict is a node whose log refuses entries of over 16 MiB, as a real one does, or all while it is broken.
type strict struct {
	node
	broken *atomic.Bool
}

func (s strict) Put(ctx context.Context, key string, value []byte, ifVersion uint64) error {
	if len(value) > 16<<20 || s.broken.Load() {
		return errors.New("the log refuses it")
	}
	return s.node.Put(ctx, key, value, ifVersion)
}

// alerting runs two nodes that post to one webhook, and returns the statuses that it has heard of each rule.
func alerting(t *testing.T, c *cluster, broken *atomic.Bool) (first *Alerter, heard *sync.Map) {
	t.Helper()
	heard = new(sync.Map)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m Message
		_ = json.NewDecoder(r.Body).Decode(&m) // It is cut off as the test ends.
		for _, e := range m.Episodes {
			heard.Store(e.Rule+" "+e.Status, e)
		}
	}))
	var nodes sync.WaitGroup
	t.Cleanup(func() { nodes.Wait(); webhook.Close() })
	for _, id := range []int{1, 0} {
		a, err := New(Config{Webhooks: []string{webhook.URL}, Repeat: time.Hour}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		nodes.Go(func() { a.Run(t.Context(), strict{node{c, id}, broken}) })
		first = a
	}
	return first, heard
}

func hears(t *testing.T, heard *sync.Map, what string) Episode {
	t.Helper()
	var e any
	await.Until(t, "the webhook hears "+what, func() (ok bool) { e, ok = heard.Load(what); return ok })
	return e.(Episode)
}

func TestOneSetsOpenEpisodesStopNoOtherAlert(t *testing.T) {
	set, violations := largeSet(t)
	c := &cluster{values: map[string][][]byte{}, rules: set}
	c.change(0, violations...)
	c.change(0, pair("clash", verdict.Violated, 1))
	_, heard := alerting(t, c, new(atomic.Bool))
	first := hears(t, heard, "clash firing")
	c.change(1, pair("clash", verdict.Violated, 1), pair("clash", verdict.Clear, 1))
	if last := hears(t, heard, "clash resolved"); last.ID != first.ID || last.Possible != 2 {
		t.Errorf("the episode went from %+v to %+v", first, last)
	}
}

func TestTheSavedStateKeepsToItsBudgetAndLosesNothingUnsent(t *testing.T) {
	set, violations := largeSet(t)
	s := newScene(t)
	s.setRules(s.now, set)
	s.see(violations...)
	s.see(pair("clash", verdict.Violated, 1))
	if state, err := s.save("here", s.now); !errors.Is(err, errOverBudget) {
		t.Fatalf("%d bytes were saved of episodes that are yet to be sent: %v", len(state), err)
	}
	s.after(0)
	s.see(pair("clash", verdict.Violated, 2))
	state, err := s.save("here", s.now)
	if err != nil || len(state) > stateBudget || len(state) < stateBudget*9/10 {
		t.Fatalf("%d bytes were saved: %v", len(state), err)
	}
	successor := newTracker(&testConfig)
	if _, err := successor.restore(state, s.now); err != nil || !successor.missed {
		t.Fatalf("the successor will not look for the episodes that were left out: %v", err)
	}
	kept := 0
	for _, e := range successor.violated.episodes {
		if e.Rule == "clash" {
			kept++
		}
	}
	if kept != 2 {
		t.Errorf("the small set keeps %d of its 2 episodes", kept)
	}
}

func TestAnAlerterThatCannotSaveSaysSo(t *testing.T) {
	c := &cluster{values: map[string][][]byte{}, rules: &rules.Set{Edges: [][2]string{{"t1", "t2"}}, Rules: []rules.Rule{{Name: "r"}}}}
	c.change(0, pair("r", verdict.Violated, 1))
	var broken atomic.Bool
	broken.Store(true)
	a, heard := alerting(t, c, &broken)
	await.Until(t, "it names the cause", func() bool { return strings.Contains(a.Failure(), "the log refuses it") })
	broken.Store(false)
	hears(t, heard, "r firing")
	await.Until(t, "it is well again", func() bool { return a.Failure() == "" })
}
