package e2e

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// The fifth release knows neither the basis `reported` nor a sum's total, and expects intervals in the order of the processes.
func TestTheLastOldNodeServesTheNewJudgesVerdicts(t *testing.T) {
	t.Parallel()
	const rules = `epsilon: 5ms
rules:
  - {name: both, over: all, processes: [a, b], at_least: 2, when: p.load > 0}
  - {name: load, over: all, processes: [a, b], sum: p.load, above: 10}
`
	cluster := localtest.Start(t, local.Config{Binary: released.Binary(t, released.Fifth), Rules: writeFile(t, "rules.yaml", rules), Nodes: 3})
	upgraded, old := cluster.Nodes[0], cluster.Nodes[2]
	for _, n := range cluster.Nodes[:2] {
		n.Kill()
		n.Binary = localtest.Binary(t)
		must(t, n.Start())
		await.Until(t, "the node to be ready", func() bool { return n.Client().Ready(t.Context()) == nil })
	}
	await.Until(t, "the handover", func() bool { return strings.Contains(readText(t, old.Log), "stopped judging") })

	var got, want []*verdict.Verdict
	seq, query := 0, client.Query{Status: "violated"}
	await.Until(t, "a violation of each rule", func() bool {
		const line = `{"process":%q,"incarnation":%d,"seq":%d,"time":%d,"offset":[-1000,1000],"state":{"load":%[2]d}}` + "\n"
		seq++
		now := time.Now().UnixNano()
		send(t, cluster.Client(), fmt.Sprintf(line, "a", 4, seq, now), fmt.Sprintf(line, "b", 9, seq, now))
		want = verdicts(t, upgraded.Client(), query)
		return slices.ContainsFunc(want, func(v *verdict.Verdict) bool { return v.Rule == "load" && v.Intervals[0].Process == "b" }) &&
			slices.ContainsFunc(want, func(v *verdict.Verdict) bool { return v.Rule == "both" && v.Reported })
	})
	if got = verdicts(t, old.Client(), query); len(got) < len(want) {
		t.Fatalf("the old node has %d violations of %d", len(got), len(want))
	}
	for i, v := range want {
		v.Reported, v.Total = false, 0
		slices.SortFunc(v.Intervals, func(a, b verdict.Interval) int { return strings.Compare(a.Process, b.Process) })
		if !reflect.DeepEqual(got[i], v) {
			t.Errorf("the old node gives %+v for %+v", got[i], v)
		}
	}
}
