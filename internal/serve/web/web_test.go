package web

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func get(t *testing.T, h http.Handler, path string, result any) int {
	t.Helper()
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil))
	if err := json.Unmarshal(w.Body.Bytes(), result); err != nil {
		t.Fatalf("%s gave %s: %v", path, w.Body, err)
	}
	return w.Body.Len()
}

// node is a backend whose search of verdicts finds nothing.
type node struct {
	apitest.Backend
	running atomic.Pointer[[]string]
}

func (*node) Newest(context.Context, api.Search) (api.Found, error)         { return api.Found{}, nil }
func (n *node) RulesInForce() (*rules.Set, api.RulesVersion)                { return n.Rules() }
func (*node) RulesAt(context.Context, string, int64) (*rules.Set, error)    { return new(rules.Set), nil }
func (*node) Verdict(context.Context, string, func(*verdict.Verdict)) error { return nil }
func (*node) Retention() time.Duration                                      { return 24 * time.Hour }
func (n *node) Running(context.Context) ([]string, error)                   { return *n.running.Load(), nil }

// drawn describes each edge that the page would draw, such as "a-b": "proven now".
func drawn(t *testing.T, h http.Handler) map[string]string {
	t.Helper()
	var v struct{ Edges []byte }
	var graph struct {
		Names []string
		Ends  []int
	}
	get(t, h, "/page/view", &v)
	get(t, h, "/page/network", &graph)
	edges := map[string]string{}
	for i, colour := range v.Edges[:min(len(v.Edges), len(graph.Ends)/2)] {
		name, when := graph.Names[graph.Ends[2*i]]+"-"+graph.Names[graph.Ends[2*i+1]], " lately"
		if colour>>heatShift == maxHeat {
			when = " now"
		}
		switch k := kind(colour % (1 << heatShift)); k {
		case kindClear:
			edges[name] = ""
		case kindWaiting:
			edges[name] = "waiting" + when
		default:
			edges[name] = api.Grade(k-firstGrade).String() + when
		}
	}
	return edges
}

func TestTheMapIsATruePicture(t *testing.T) {
	backend := new(node)
	h := api.New(backend, api.Options{Routes: Routes(backend)})
	backend.running.Store(&[]string{"other", "x1", "x2", "x3"})
	backend.Update(func(s *apitest.State) {
		s.Rules = &rules.Set{
			Edges: [][2]string{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"e", "f"}, {"f", "g"}},
			Rules: []rules.Rule{{Over: rules.Neighbours}, {Over: rules.Pairs, Patterns: []string{"x*"}}},
		}
		s.Status = api.Status{
			Violated:  []api.PredicateStatus{{Processes: []string{"b", "a"}, Certainty: "proven"}, {Processes: []string{"a", "b"}, Certainty: "possible"}},
			Uncertain: []api.PredicateStatus{{Processes: []string{"c", "d"}}},
			Waiting:   []api.Wait{{Process: "b", NeverSeen: true}, {Process: "stranger", NeverSeen: true}},
		}
	})
	anHourAgo := time.Now().Add(-time.Hour).UnixNano()
	backend.Publish(apitest.Violation("r", "e", "f", anHourAgo, true), apitest.Violation("r", "x0", "x1", anHourAgo, true),
		apitest.Violation("r", "f", "g", time.Now().UnixNano(), false))
	want := map[string]string{
		"a-b": "proven now", "b-c": "waiting now", "c-d": "uncertain now", "e-f": "", "f-g": "possible lately", "x1-x2": "", "x2-x3": "", "x1-x3": "",
	}
	if got := drawn(t, h); !maps.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}

	backend.running.Store(&[]string{"x1", "x4"})
	backend.Publish(apitest.Violation("r", "e", "f", anHourAgo, true))
	await.Until(t, "the map follows the members, and keeps what happened lately", func() bool {
		got := drawn(t, h)
		_, joined := got["x1-x4"]
		return joined && len(got) == 6 && got["e-f"] == "proven lately"
	})
}

func TestHeatFades(t *testing.T) {
	n := newNetwork(plan{})
	n.warm(new(apitest.Violation("r", "a", "b", 0, true)), 0)
	n.fade(time.Minute)
	if n.paint(&api.Status{}, nil)[0] != 0 || len(n.following(plan{}).names) > 0 {
		t.Error("a verdict from a minute ago is still drawn")
	}
}

func TestChartFollowsTheVerdictsButNotAStrayOne(t *testing.T) {
	now := time.Unix(1790000000, 0)
	var counts tally
	add := func(at time.Time) { counts.add(new(apitest.Violation("r", "a", "b", at.UnixNano(), true)), now) }
	add(now.Add(-time.Hour))
	if c := counts.chart(now); c.Counts["proven"][chartSeconds-1] != 1 {
		t.Errorf("a replayed trace is off the chart, which starts at %v", c.Start)
	}
	add(now.Add(-time.Second))
	add(now.Add(8 * time.Hour))
	if c := counts.chart(now); c.Counts["proven"][chartSeconds-2] != 1 {
		t.Errorf("one verdict moved the chart to %v", c.Start)
	}
	for second := range 100 * chartSeconds {
		add(now.Add(time.Duration(second) * time.Second))
	}
	if len(counts.seconds) > 10*chartSeconds {
		t.Errorf("%d seconds are kept", len(counts.seconds))
	}
}

func TestViewStaysSmallAndSaysWhatItLeavesOut(t *testing.T) {
	backend := new(node)
	h := api.New(backend, api.Options{Routes: Routes(backend)})
	backend.Update(func(s *apitest.State) {
		s.Rules, s.Version = &rules.Set{Edges: [][2]string{{"a", "b"}, {"b", "c"}}}, 1
		for i := range 4000 {
			name := fmt.Sprint(i)
			s.Status.Skew = append(s.Status.Skew, api.Skew{Process: name, Lo: api.Duration(i), Hi: api.Duration(i), Exceeded: true})
			s.Status.Waiting = append(s.Status.Waiting, api.Wait{Process: name, NeverSeen: true})
			s.Status.Violated = append(s.Status.Violated, api.PredicateStatus{Rule: name, Processes: []string{"a", "b"}, Certainty: "proven"})
		}
		s.Status.Uncertain = []api.PredicateStatus{{Rule: "r", Processes: []string{"b", "3999"}, Reason: "gap"}}
	})
	v := chosenView{view: new(view)}
	size := get(t, h, "/page/view", &v)
	await.Until(t, "the view has counted a flood", func() bool {
		backend.Publish(slices.Repeat([]verdict.Verdict{apitest.Violation("r", "a", "b", 0, true)}, 100)...)
		size = get(t, h, "/page/view", &v)
		return v.Chart.Counts["proven"][chartSeconds-1] >= 1000
	})
	if size > 32<<10 || v.Clocks[len(v.Clocks)-1].Hi != 3999 || len(v.Waits.Items)+v.Waits.More != 4000 || len(v.Now.Items)+v.Now.More != 4001 {
		t.Errorf("the view takes %d bytes, and leaves out %d waits and %d predicates", size, v.Waits.More, v.Now.More)
	}
	for _, query := range []string{"certainty=uncertain", "process=3999"} {
		if get(t, h, "/page/view?"+query, &v); len(v.Now.Items) != 1 || v.Now.Items[0].Note != "gap" {
			t.Errorf("%s lists %+v", query, v.Now)
		}
	}
}

func TestGapsBetweenHeartbeatsAreNotShownAsWaits(t *testing.T) {
	status := api.Status{Counts: api.Counts{Waiting: 10}, Waiting: []api.Wait{
		{For: api.Duration(time.Minute), Predicates: 3}, {For: api.Duration(time.Second), Predicates: 6}, {NeverSeen: true, Predicates: 1},
	}}
	if dropShortWaits(&status); len(status.Waiting) != 2 || status.Counts.Waiting != 4 {
		t.Errorf("got %+v", status)
	}
}
