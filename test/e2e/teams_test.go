package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/serve/alert"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

const radioRules = `
topology: [[c, d]]
rules:
  - {name: radio-clash, over: neighbours, when: a.channel == b.channel, labels: {team: radio}, annotations: {runbook: retune}}
`

func TestTeamsApplyTheirOwnSetsOfRules(t *testing.T) {
	t.Parallel()
	hook := newInbox(t)
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Args: []string{"--webhook", hook.url}})
	rules := func(status int, args ...string) string {
		t.Helper()
		return run(t, command(t, cluster, append([]string{"rules"}, args...)...), status)
	}
	c, radio, first := cluster.Client(), writeFile(t, "radio.yaml", radioRules), rules(0, "show")

	expectText(t, rules(0, "apply", "--set", "radio", "--dry-run", radio), "Nothing was changed", "add rule radio-clash", "add topology: 1 edge")
	expectText(t, rules(2, "apply", "--set", "radio", writeFile(t, "same.yaml", clashRules("[[c, d]]"))), `the set "default" has a rule named "clash"`)
	expectText(t, rules(2, "apply", "--set", "", radio), "cannot name a set")
	expectText(t, rules(2, "apply", "--dry-run", writeFile(t, "kind.yaml", "{epsilon: 5ms, rules: [{name: clash, over: all, processes: [a], when: p.x}]}")), "another kind")
	if now := rules(0, "show"); now != first {
		t.Fatalf("the rules became\n%s", now)
	}

	expectText(t, rules(0, "apply", "--set", "radio", radio), "Version 2", "add rule radio-clash")
	expectText(t, rules(0, "apply", writeFile(t, "wider.yaml", clashRules("[[a, b], [b, e]]"))), "Version 3", "change topology: 1 edge added\n")
	expectText(t, rules(0, "apply", "--dry-run", writeFile(t, "all.yaml", rules(0, "show"))), "No changes in the set default")
	expectText(t, rules(0, "show", "--set", "radio", "--version", "2"), "# Version 2", "radio-clash", "topology:\n  - [\"c\", \"d\"]")
	expectText(t, rules(2, "show", "--version", "4"), "the newest is 3")
	expectText(t, rules(2, "show", "--set", "raido"), `no set named "raido"`)
	if then := rules(0, "show", "--version", "1"); then != first {
		t.Errorf("version 1 became\n%s", then)
	}

	newest, err := c.Rules(patiently(t))
	must(t, err)
	period := int((int64(newest.Everywhere())-origin)/(at(100)-origin)) + 2
	send(t, c, clashes(&tower{name: "c"}, &tower{name: "d"}, period, period+1))
	e := receives(t, hook, &hook.episodes, "an alert", func(e alert.Episode) bool { return e.Kind == alert.Violated })
	if e.Rule != "radio-clash" || e.Labels["team"] != "radio" || e.Annotations["runbook"] != "retune" {
		t.Errorf("got %+v", e)
	}
	expectText(t, run(t, command(t, cluster, "explain", e.Cursor), 0), "a.channel == b.channel")

	rules(0, "apply", "--set", "radio", "--from", time.Now().Add(time.Hour).Format(time.RFC3339), writeFile(t, "none.yaml", "rules: []"))
	narrow := writeFile(t, "narrow.yaml", clashRules("[[a, b]]"))
	expectText(t, rules(2, "apply", "--from", time.Now().Add(2*time.Hour).Format(time.RFC3339), narrow), `a change of the set "radio" is pending`)
	expectText(t, rules(0, "apply", narrow), "Version 5")
	expectText(t, rules(0, "show", "--set", "radio", "--version", "5"), "radio-clash")
	expectText(t, rules(2, "show", "--set", "radio"), `version 6 of the rules has no set named "radio"`)
	expectText(t, rules(0, "apply", "--set", "radio", radio), "Version 7")
}

func TestTeamsThatApplyAtOnceLoseNoRules(t *testing.T) {
	t.Parallel()
	const teams = 9
	cluster := start(t, "[[a, b]]")
	var applying sync.WaitGroup
	for team := range teams {
		node, name := cluster.Nodes[team%3], fmt.Sprint("team", team)
		source := fmt.Sprintf("rules: [{name: of-%s, over: all, processes: [a], when: p.x}]", name)
		applying.Go(func() {
			var err error
			if team%2 == 0 {
				_, err = node.Client().ApplySet(patiently(t), []byte(source), client.Change{Set: name})
			} else {
				// A plain request names no version.
				for again := true; again; again = err != nil && !client.Final(err) && t.Context().Err() == nil {
					err = node.Client().Call(patiently(t), "PUT", "/v1/rules?set="+name, []byte(source), nil)
				}
			}
			if err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	applying.Wait()
	all, err := cluster.Client().Rules(patiently(t))
	if must(t, err); strings.Count(all.Source, "of-team") != teams || !strings.Contains(all.Source, `"clash"`) {
		t.Errorf("the cluster has\n%s", all.Source)
	}
}

func TestSetsLabelsAndTokensWaitForTheLastOldNode(t *testing.T) {
	t.Parallel()
	cluster := startSecured(t, local.Config{Binary: released.Binary(t, released.Fifth)})
	upgrade := func(n *local.Node) {
		n.Kill()
		n.Binary, n.Env = localtest.Binary(t), bridgeEnv("missing")
		must(t, n.Start())
		await.Until(t, "the upgraded node is ready", func() bool { return n.Client().Ready(t.Context()) == nil })
	}
	upgrade(cluster.Nodes[0])
	upgrade(cluster.Nodes[1])
	radio, labelled := writeFile(t, "radio.yaml", radioRules), writeFile(t, "labelled.yaml", "epsilon: 5ms"+radioRules)
	refused := [][]string{
		{"rules", "apply", "--set", "radio", radio}, {"rules", "apply", labelled}, {"rules", "apply", "--dry-run", labelled}, {"token", "add", "radio", "--set", "radio"},
	}
	for _, n := range cluster.Nodes[1:] {
		await.Until(t, "the node is ready", func() bool { return n.Client().Ready(t.Context()) == nil })
		for _, args := range refused {
			expectText(t, cluster.as("admin", 2, append(args, "--cluster", n.Address)...), "runs an earlier release")
		}
		refused = append(refused, []string{"rules", "show", "--set", "radio"}, []string{"rules", "show", "--version", "7"})
	}
	upgrade(cluster.Nodes[2])
	cluster.as("admin", 0, "token", "add", "radio", "--set", "radio")
	expectText(t, cluster.as("radio", 0, "rules", "apply", "--set", "radio", radio), "Version 2")
	cluster.Nodes[2].Kill()
	await.Until(t, "two nodes take another set", func() bool {
		_, err := cluster.Client().ApplySet(t.Context(), []byte("rules: [{name: n, over: all, processes: [a], when: p.x}]"), client.Change{Set: "other"})
		return err == nil
	})
}
