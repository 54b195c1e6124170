package e2e

import (
	"encoding/csv"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func TestHistoryCommandsNeedOnlyAReadToken(t *testing.T) {
	t.Parallel()
	keys, rules := filepath.Join(t.TempDir(), "keys"), writeFile(t, "rules.yaml", clashRules("[[a, b]]"))
	// No pod ever starts.
	const pods = "  - {name: pods, over: pairs, processes: [pod-*], when: a.channel == b.channel}\n" +
		"  - {name: idle, over: all, processes: [pod-*], when: p.channel == 0}\n"
	withPods := writeFile(t, "pods.yaml", clashRules("[[a, b]]")+pods)
	run(t, command(t, nil, "secure", keys), 0)
	out := launch(t, command(t, nil, "up", "--port=0", "--data", t.TempDir(), "--rules", withPods, "--credentials", keys)).prints(t, "skewmon watch")
	as := func(role, line string, status int) string {
		return shell(t, fmt.Sprintf("%sSKEWMON_CREDENTIALS='%s' skewmon %s", advice(out, "export"), filepath.Join(keys, role), line), status)
	}
	as("send", "send "+writeFile(t, "events.jsonl", clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 50)), 0)
	// It has the second half of one clash, and two more.
	within := fmt.Sprintf(" --from %s --to %s", jsonl.FormatTime(at(1010)), jsonl.FormatTime(at(1250)))
	never := strings.Replace(clashRules("[[a, b]]"), "b.channel", "b.channel + 100", 1)
	apart := writeFile(t, "apart.yaml", never)
	for _, c := range []struct {
		line   string
		status int
		want   string
	}{
		{"report" + within, 0, "clash a, b 2 2 50ms"},
		{"report --json" + within, 0, `"violated_ns":50000000,`},
		{"report --from -2h", 0, "is undecided"},
		{"watch" + within + " | grep -c proven", 0, "3"},
		{"state --process a --at " + jsonl.FormatTime(at(1010)), 0, "a proven (declared) 21"},
		{"state --process a --at " + jsonl.FormatTime(at(1019)), 0, "a possible (declared) 22"},
		{"processes", 0, "b " + jsonl.FormatTime(at(0)) + " " + jsonl.FormatTime(at(4999))},
		{"export" + within + " | skewmon check - --rules " + rules, 1, "12 events of 2 processes: 3 violations"},
		{"check --rules " + rules + within, 1, "3 violations (3 proven"},
		{"check --rules " + apart + within, 0, "0 violations"},
		{"check --rules " + apart + " --to now", 3, "is undecided"},
		{"check --rules " + withPods + within, 1, "3 violations (3 proven"},
		{"check --rules " + writeFile(t, "some.yaml", never+pods) + within, 3, `the group of rule "idle"`},
		{"check --rules " + writeFile(t, "none.yaml", "epsilon: 5ms\nrules:\n"+pods) + within, 2, `the group of rule "pods"`},
		{"export" + within + " | skewmon check - --rules " + withPods, 2, `the group of rule "pods"`},
		{"state --at now --process 'pod-[01]'", 2, `there is no process "pod-[01]"`},
		{"state --at now --process a --process pod-1", 2, `there is no process "pod-1"`},
		{"state --at now --process 'pod-*'", 2, "no process that matches"},
		{"check --rules " + rules, 2, "either a trace file"},
		{"report --from -1h --to -1d", 2, "--from must be before --to"},
		{"export --from yesterday", 2, `"yesterday" is not a time`},
	} {
		expectText(t, strings.Join(strings.Fields(as("read", c.line, c.status)), " "), c.want)
	}
	for _, line := range []string{"report", "export", "processes", "state --at now"} {
		expectText(t, as("send", line, 2), "needs the read token")
		if rows, err := csv.NewReader(strings.NewReader(as("read", line+" --csv 2>/dev/null", 0))).ReadAll(); err != nil || len(rows) < 2 {
			t.Errorf("%s gives the CSV %q: %v", line, rows, err)
		}
	}
}
