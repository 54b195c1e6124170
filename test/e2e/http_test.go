package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const postEvents = "POST /v1/events"

func TestRefusals(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	a, sealed := &tower{name: "a"}, &tower{name: "sealed"}
	saved := a.event(0, `,"hlc":[1790000000000000000,5],"state":{"channel":1}`) + a.beats(1)
	send(t, cluster.Client(), saved, sealed.event(0, `,"last":true`))
	send(t, cluster.Client(), `{"process":"reborn","incarnation":5,"seq":1,"time":1790000000000000000}`)
	after := func(seq int) *tower { return &tower{"a", seq} }
	atThree := api.Position{Process: "a", Incarnation: 1, NextSeq: 3}
	for i, c := range []struct {
		body         string
		status, line int
		code         api.Code
		position     api.Position
	}{
		{after(2).beats(2) + "{not json}\n", 400, 2, api.CodeBadInput, atThree},
		{"\n" + after(2).event(2, `,"hlc":[1790000000000000000,5]`), 400, 2, api.CodeBadInput, atThree},
		{saved + after(3).beats(3), 409, 3, api.CodeSkipped, atThree},
		{after(0).takes(0, 2), 409, 1, api.CodeConflict, atThree},
		{sealed.beats(1), 409, 1, api.CodeSealed, api.Position{Process: "sealed", Incarnation: 1, NextSeq: 2, Sealed: true}},
		{(&tower{name: "reborn"}).beats(1), 409, 1, api.CodeSealed, api.Position{Process: "reborn", Incarnation: 5, NextSeq: 2}},
		{(&tower{"new", 1}).beats(1), 409, 1, api.CodeSkipped, api.Position{Process: "new", Incarnation: 1, NextSeq: 1}},
	} {
		got := call(t, cluster.Nodes[i%3], postEvents, c.body)
		e := got.refusal
		if got.status != c.status || e.Code != c.code || e.Line != c.line || e.Outcome != api.Refused || !slices.Equal(e.Processes, []api.Position{c.position}) {
			t.Errorf("%sgot %d %s", c.body, got.status, got.body)
		}
	}
	if got := call(t, cluster.Nodes[0], postEvents, saved+a.beats(2)); got.status != http.StatusOK {
		t.Errorf("a resend with one new event got %d %s", got.status, got.body)
	}
	if got := call(t, cluster.Nodes[1], "GET /v1/events?process=a", ""); strings.Count(got.body, "\n") != 3 {
		t.Errorf("a's events are:\n%s", got.body)
	}
	if got := call(t, cluster.Nodes[2], "GET /v1/verdicts?after=junk", ""); got.status != http.StatusBadRequest {
		t.Errorf("a bad cursor got %d %s", got.status, got.body)
	}
	expectText(t, call(t, cluster.Nodes[0], "GET /metrics", "").body, `skewmon_http_errors_total{code="conflict"} 1`)
}

func TestEveryNodeShowsWhatAnyHasSaved(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	for round := range 30 {
		send(t, cluster.Nodes[round%3].Client(), clashes(a, b, round, round+1))
		reader := cluster.Nodes[(round+1+round/3%2)%3]
		if got := call(t, reader, "GET /v1/events?process=b", ""); strings.Count(got.body, "\n") != b.seq {
			t.Fatalf("after %d events were saved, got %d:\n%s", b.seq, got.status, got.body)
		}
		expectClashes(t, verdicts(t, reader.Client(), client.Query{}), round+1)
	}
}

func TestWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	survivor, events := cluster.Nodes[0], clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 3)
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	got := call(t, survivor, postEvents+"?history=true", events)
	if got.status != http.StatusServiceUnavailable || got.header.Get("Retry-After") == "" || got.refusal.Outcome == "" || len(got.refusal.Processes) != 2 {
		t.Errorf("got %d %v %s", got.status, got.header, got.body)
	}
	await.Until(t, "the node says that it is not ready", func() bool { return call(t, survivor, "GET /readyz", "").status == http.StatusServiceUnavailable })
	expectText(t, run(t, command(t, cluster, "status"), 1), "NOT READY", "DOWN")

	must(t, cluster.Start(patiently(t)))
	send(t, cluster.Client(), events)
	expectClashes(t, verdicts(t, cluster.Client(), client.Query{}), 3)
}

func TestAllNodesKilledAndRestarted(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	send(t, cluster.Client(), clashes(a, b, 0, 500))
	before := lines(t, cluster.Client(), client.Query{})
	events := call(t, cluster.Nodes[0], "GET /v1/events?process=a", "").body
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	must(t, cluster.Start(patiently(t)))
	for _, node := range cluster.Nodes {
		if !slices.Equal(lines(t, node.Client(), client.Query{}), before) || call(t, node, "GET /v1/events?process=a", "").body != events {
			t.Errorf("%s came back with other verdicts or events", node.Address)
		}
	}
	send(t, cluster.Client(), clashes(a, b, 500, 510))
	_, cursor := parse(t, before[len(before)-1])
	if rest := verdicts(t, cluster.Client(), client.Query{After: cursor}); len(rest) != 10 || rest[0].From != at(500*100) {
		t.Errorf("a cursor from before the restart gave %d verdicts", len(rest))
	}
}

func TestExportedEventsCheckAsTheClusterDid(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 20))
	trace := call(t, cluster.Nodes[1], "GET /v1/events?process=a", "").body + call(t, cluster.Nodes[2], "GET /v1/events?process=b", "").body
	check := command(t, nil, "check", "--json", "--rules", writeFile(t, "rules.yaml", clashRules("[[a, b]]")), writeFile(t, "trace.jsonl", trace))
	if out := run(t, check, 1); strings.Count(out, `"certainty":"proven"`) != 20 {
		t.Errorf("check found:\n%s", out)
	}
}
