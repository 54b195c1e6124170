package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
)

// Two towers have bounds 4 ms wide. Twice, b takes a's channel 1 ms after a has left it,
// by their readings. The second time, b's clock is estimated to be 1.25 ms ahead.
func TestLikelyFromEventsToEveryCommand(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	c, a, b := cluster.Client(), &tower{name: "a"}, &tower{name: "b"}
	takes := func(w *tower, ms, channel int, ahead time.Duration) string {
		const form = `,"state":{"channel":%d},"measured":{"acked":%d,"estimate":%d,"bounds":[{"ref":1,"lo":-2000000,"hi":2000000}]}`
		return w.event(ms, fmt.Sprintf(form, channel, w.seq, ahead))
	}
	var events []string
	for round, ahead := range []time.Duration{0, 1250 * time.Microsecond, 0} {
		ms, channel := 100*round, []int{7, 7, 8}[round]
		events = append(events, takes(a, ms, 7, 0), takes(b, ms, 2, ahead), takes(a, ms+20, 1, 0), takes(b, ms+21, channel, ahead), takes(b, ms+40, 2, ahead))
	}
	send(t, c, events...)

	marks := []string{`"likely":false,"overlap_ns":-1000000`, `"likely":true,"overlap_ns":250000`}
	expectMarks := func(source string, lines []string, marks []string) {
		t.Helper()
		if len(lines) != len(marks) {
			t.Fatalf("%s gave %q", source, lines)
		}
		for i, mark := range marks {
			expectText(t, lines[i], mark)
		}
	}
	all := lines(t, c, client.Query{})
	expectMarks("the cluster", all, marks)
	expectMarks("likely=true", lines(t, c, client.Query{Likely: true}), marks[1:])
	expectText(t, run(t, command(t, cluster, "watch", "--no-follow"), 0), "(possible, unlikely)", "about 1ms apart", "(possible, likely)", "together for about 250µs")
	_, cursor := parse(t, all[0])
	expectText(t, run(t, command(t, cluster, "explain", cursor), 0), "unlikely", "1ms apart")

	export := call(t, cluster.Nodes[0], "GET /v1/events?process=a", "").body + call(t, cluster.Nodes[1], "GET /v1/events?process=b", "").body
	check := func(args ...string) string {
		files := []string{"check", "--rules", writeFile(t, "rules.yaml", clashRules("[[a, b]]")), writeFile(t, "events.jsonl", export)}
		return run(t, command(t, nil, append(files, args...)...), 1)
	}
	expectMarks("check", strings.Fields(check("--json")), marks)
	expectMarks("check --likely", strings.Fields(check("--json", "--likely")), marks[1:])
	expectText(t, check(), "2 possible, of which 1 likely and 1 unlikely")
}
