package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
)

func TestStatusListsEachKindOfTroubleAndMarksOldFigures(t *testing.T) {
	t.Parallel()
	var edges, events []string
	var violating []*tower
	for i := range 12 {
		a, b := &tower{name: fmt.Sprint("a", i)}, &tower{name: fmt.Sprint("b", i)}
		violating = append(violating, a, b)
		edges, events = append(edges, fmt.Sprintf("[a%d, b%[1]d], [c, absent%[1]d]", i)), append(events, a.takes(i, 7), b.takes(i, 7), a.beats(100), b.beats(100))
	}
	c, d := &tower{name: "c"}, &tower{name: "d"}
	cluster := start(t, "["+strings.Join(edges, ", ")+", [c, d]]")
	send(t, cluster.Client(), append(events, c.takes(0, 1), d.event(0, `,"state":{}`), c.beats(100), d.beats(100))...)
	fallSilent := keepAlive(t, cluster.Client(), 100, violating...)
	waitsFor(t, cluster.Client(), "absent11")
	version := strings.Fields(run(t, command(t, nil, "version"), 0))[1]
	text := run(t, command(t, cluster, "status"), 0)
	expectText(t, text, "Violated now: 12", "since 2026-09-21T14:13:20.011000000Z", "and 2 more", "Uncertain now: 1\n  error", "c, d", "and more;", "version "+version)
	if strings.Contains(text, "OLD FIGURES") {
		t.Errorf("a healthy cluster says:\n%s", text)
	}

	fallSilent()
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	await.Until(t, "the last node is not ready", func() bool { return call(t, cluster.Nodes[0], "GET /readyz", "").status != http.StatusOK })
	expectText(t, run(t, command(t, cluster, "status"), 1), "OLD FIGURES", "Violated now: 12")
}

func TestARuleThatNeverExistedIsRefused(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 3))
	expectText(t, run(t, command(t, cluster, "watch", "--rule", "clsah"), 2), `there is no rule "clsah"; the rules are clash`)

	renamed := strings.Replace(clashRules("[[a, b]]"), "clash", "shared", 1)
	run(t, command(t, cluster, "rules", "apply", writeFile(t, "rules.yaml", renamed)), 0)
	expectClashes(t, verdicts(t, cluster.Client(), client.Query{Rules: []string{"clash", "shared/via/a"}}), 3)
}

func TestExplainFollowsAViolationToItsEnd(t *testing.T) {
	t.Parallel()
	cluster, a, b := start(t, "[[a, b]]"), &tower{name: "a"}, &tower{name: "b"}
	send(t, cluster.Client(), a.takes(0, 7), b.takes(0, 7), a.beats(50), b.beats(60))
	_, cursor := parse(t, lines(t, cluster.Client(), client.Query{})[0])
	explains := func(want string) { expectText(t, run(t, command(t, cluster, "explain", cursor), 0), want) }
	explains("It has not been seen to end: the states still held at 2026-09-21T14:13:20.050000000Z, after 50ms.")
	send(t, cluster.Client(), a.takes(9000, 1))
	explains("It ended by 2026-09-21T14:13:29.000000000Z, after at least 60ms.")
	// b's state is unknown between its last event and its restart, so that is no end.
	send(t, cluster.Client(), b.beats(70), strings.Replace((&tower{name: "b"}).takes(10_000, 2), `"seq"`, `"incarnation":2,"seq"`, 1))
	explains("It ended by 2026-09-21T14:13:29.000000000Z, after at least 70ms.")
}

func TestAProcessThatHasSavedNothingIsNoGoodNews(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b], [c, d]]")
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 3))
	run(t, command(t, cluster, "watch", "--no-follow", "--process", "a", "--after", "now"), 0)
	expectText(t, run(t, command(t, cluster, "watch", "--no-follow", "--process", "e"), 2), `there is no process "e"`)
	expectText(t, run(t, command(t, cluster, "watch", "--no-follow", "--process", "c"), 2), `process "c" has saved no events`)
}
