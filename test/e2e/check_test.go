package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestOfflineCommandsExitAsDocumented(t *testing.T) {
	check := func(name string) string {
		dir := filepath.Join("testdata/cases", name)
		return "check --rules " + dir + "/rules.yaml " + dir + "/events.jsonl"
	}
	const examples = "rules test examples/rules/rules_test.yaml"
	for _, c := range []struct {
		args   string
		status int
		want   string
	}{
		{check("direct-handover"), 0, "0 violations"},
		{check("long-overlap"), 1, "violated (proven"},
		{check("long-overlap") + " --json --status clear", 1, `"status":"clear"`},
		{check("crash-gap"), 3, "uncertain (gap)"},
		{"check --rules testdata/cases/all-three/rules.yaml testdata/cases/crash-gap/events.jsonl", 2, "no events in the trace"},
		{examples, 0, "5 passed"},
		{"rules check examples/rules/rules.yaml", 0, "2 rules, 2 edges"},
	} {
		cmd := command(t, nil, strings.Fields(c.args)...)
		cmd.Dir = "../.."
		expectText(t, run(t, cmd, c.status), c.want)
	}
}
