package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func TestAStandingClashIsOneViolationWhateverElseChanges(t *testing.T) {
	t.Parallel()
	rules := writeFile(t, "rules.yaml", strings.Replace(clashRules("[[a, b]]"), "over:", "for: 1m, over:", 1))
	cluster, a, b := localtest.Start(t, local.Config{Rules: rules}), &tower{name: "a"}, &tower{name: "b"}
	const minute = 60_000
	events := []string{clashes(a, b, 0, 3)}
	for ms := minute; ms < 11*minute; ms += 10_000 {
		events = append(events, a.event(ms, fmt.Sprintf(`,"state":{"channel":7,"load":%d}`, ms)), b.takes(ms, 7))
	}
	send(t, cluster.Client(), append(events, a.takes(11*minute, 1), a.beats(12*minute), b.beats(12*minute))...)
	await.Until(t, "the time after the clash is clear", func() bool {
		all := verdicts(t, cluster.Client(), client.Query{Status: "clear"})
		return len(all) > 0 && all[len(all)-1].From >= at(11*minute)
	})

	found := lines(t, cluster.Client(), client.Query{})
	if len(found) != 1 {
		t.Fatalf("got the verdicts %s, want one", found)
	}
	_, cursor := parse(t, found[0])
	expectText(t, run(t, command(t, cluster, "explain", cursor), 0), "Proven", "1m0s", "after 10m0s")
	expectText(t, run(t, command(t, cluster, "report", "--json"), 0), `"violations":1,"proven":1,"violated_ns":600000000000,"violated_least_ns":599990000000`)
}
