package web

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestPaint(t *testing.T) {
	n := newNetwork(&rules.Set{
		Edges: [][2]string{{"a", "b"}, {"b", "c"}, {"c", "d"}, {"d", "e"}, {"e", "f"}, {"a", "f"}},
		Rules: []rules.Rule{{Over: rules.Pairs, Processes: []string{"w", "x", "y", "z"}}},
	})
	n.find("a", "f").heat[kindPossible] = 3
	colours := n.paint(&api.Status{
		Violated:  []api.PredicateStatus{{Processes: []string{"b", "a"}, Certainty: "proven"}, {Processes: []string{"a", "b"}, Certainty: "possible"}},
		Uncertain: []api.PredicateStatus{{Processes: []string{"b", "c"}}, {Processes: []string{"new-1", "new-2"}}},
		Waiting:   []api.Wait{{Process: "d"}, {Process: "stranger"}},
	})
	now := func(k kind) byte { return byte(k) | maxHeat<<heatShift }
	lately := byte(kindPossible) | (maxHeat-1)<<heatShift
	want := []byte{now(kindProven), now(kindUncertain), now(kindWaiting), now(kindWaiting), 0, lately, 0, 0, 0, 0, 0, 0, now(kindUncertain)}
	if !slices.Equal(colours, want) {
		t.Errorf("got  %v\nwant %v", colours, want)
	}
	if n.fade(time.Minute); n.paint(&api.Status{})[5] != 0 {
		t.Error("a verdict from a minute ago still colours its edge")
	}
}

func TestChartFollowsTheVerdictsButNotAStrayOne(t *testing.T) {
	now := time.Unix(1790000000, 0)
	var counts tally
	add := func(at time.Time) { counts.add(new(apitest.Violation("r", "a", "b", at.UnixNano(), true)), "") }
	add(now.Add(-time.Hour))
	if c := counts.chart(now); c.Proven[chartSeconds-1] != 1 {
		t.Errorf("a replayed trace is off the chart, which starts at %v", c.Start)
	}
	add(now.Add(-time.Second))
	add(now.Add(8 * time.Hour))
	if c := counts.chart(now); c.Proven[chartSeconds-2] != 1 {
		t.Errorf("one verdict moved the chart to %v", c.Start)
	}
	for second := range 100 * chartSeconds {
		add(now.Add(time.Duration(second) * time.Second))
	}
	if len(counts.seconds) > 10*chartSeconds {
		t.Errorf("%d seconds are kept", len(counts.seconds))
	}
}

func TestViewStaysSmallAndAFloodHidesNoOtherKind(t *testing.T) {
	backend := new(apitest.Backend)
	h := api.New(backend, api.Options{Routes: Routes(backend)})
	backend.Update(func(s *apitest.State) {
		s.Rules, s.Version = &rules.Set{Edges: [][2]string{{"a", "b"}, {"b", "c"}}}, 1
		for i := range 5000 {
			s.Status.Skew = append(s.Status.Skew, api.Skew{Process: fmt.Sprint(i), Lo: api.Duration(i), Hi: api.Duration(i), Exceeded: true})
		}
	})
	doubt := apitest.Violation("r", "b", "c", 0, false)
	doubt.Status, doubt.Reason = verdict.Uncertain, verdict.Gap
	backend.Publish(doubt)
	var v view
	size := get(t, h, "/page/view", &v)
	await.Until(t, "the view has counted a flood", func() bool {
		backend.Publish(slices.Repeat([]verdict.Verdict{apitest.Violation("r", "a", "b", 0, true)}, 100)...)
		size = get(t, h, "/page/view", &v)
		return v.Chart.Proven[chartSeconds-1] >= 1000
	})
	if last := v.Recent[len(v.Recent)-1]; size > 32<<10 || last.Kind != "uncertain" || last.Note != "gap" || v.Clocks[len(v.Clocks)-1].Hi != 4999 {
		t.Errorf("the view takes %d bytes, and ends with %+v and %+v", size, last, v.Clocks[len(v.Clocks)-1])
	}
	var edge struct{ Cursor string }
	if get(t, h, "/page/edge?a=c&b=b", &edge); edge.Cursor != "1" {
		t.Errorf("the edge's newest verdict is %q", edge.Cursor)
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
