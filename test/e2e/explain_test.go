package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
)

func TestExplainExportsATraceOnWhichCheckAgrees(t *testing.T) {
	cluster, a, b := start(t, "[[a, b]]"), &tower{name: "a"}, &tower{name: "b"}
	send(t, cluster.Client(), clashes(a, b, 0, 3), a.event(400, `,"gap":true,"state":{"channel":"\u001b[31m"}`), b.beats(400), a.beats(3000), b.beats(3000))
	all := lines(t, cluster.Client(), client.Query{})
	_, violation := parse(t, all[2])
	_, doubt := parse(t, all[3])

	dir := t.TempDir()
	expectText(t, run(t, command(t, cluster, "explain", violation, "--export", dir), 0), "Proven", "a #5", "b #5", "more than the declared epsilon")
	check := command(t, nil, "check", "--rules", filepath.Join(dir, "rules.yaml"), filepath.Join(dir, "trace.jsonl"))
	expectText(t, run(t, check, 1), "2026-09-21T14:13:20.200000000Z", "1 proven")
	expectText(t, run(t, command(t, cluster, "explain", violation, "--export", dir), 2), "exists already")
	expectText(t, run(t, command(t, cluster, "explain", doubt), 0), "a reported a gap at seq 8", `\u001b[31m`)

	place, _, _ := strings.Cut(doubt, "~")
	for cursor, want := range map[string]int{"": http.StatusBadRequest, "nonsense": http.StatusBadRequest, place + "zz": http.StatusNotFound} {
		if got := call(t, cluster.Nodes[1], "GET /v1/explain?cursor="+cursor, ""); got.status != want {
			t.Errorf("cursor %q got %d: %s", cursor, got.status, got.body)
		}
	}
}
