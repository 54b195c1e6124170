package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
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
		{"rules test examples/radio/rules_test.yaml", 0, "3 passed"},
		{"rules check examples/rules/rules.yaml", 0, "2 rules, 2 edges"},
	} {
		cmd := command(t, nil, strings.Fields(c.args)...)
		cmd.Dir = "../.."
		expectText(t, run(t, cmd, c.status), c.want)
	}
}

// The trace is short, and its one condition takes minutes to judge.
func TestCtrlCEndsALongCheck(t *testing.T) {
	list := "[" + strings.Repeat("0,", 100) + "0]"
	rules := fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [p*], when: '%s.all(i, %[1]s.all(j, size([a.n, b.n]) == 2))'}]", list)
	var trace strings.Builder
	for p := range 400 {
		fmt.Fprintf(&trace, `{"process":"p%d","seq":1,"time":0,"state":{"n":%[1]d}}`+"\n"+`{"process":"p%[1]d","seq":2,"time":9000000}%s`+"\n", p, strings.Repeat(" ", 1000))
	}
	cmd := command(t, nil, "check", "--rules", writeFile(t, "rules.yaml", rules), "-")
	input, err := cmd.StdinPipe()
	must(t, err)
	check := launch(t, cmd)
	_, err = io.WriteString(input, trace.String()) // More than a pipe holds, so the command is under way.
	must(t, errors.Join(err, input.Close()))
	time.Sleep(300 * time.Millisecond)
	must(t, cmd.Process.Signal(os.Interrupt))
	await.Until(t, "check ends", func() bool { return !check.Running() })
	expectText(t, check.output(), "interrupted")
}
