package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func TestAMissingVerdictDoesNotLookLikeGoodNews(t *testing.T) {
	t.Parallel()
	const source = `epsilon: 5ms
topology: [[a, b], [b, c]]
rules:
  - {name: clash, over: neighbours, when: a.channel == b.channel}
  - {name: misspelt, over: pairs, processes: ['database-*'], when: a.leader && b.leader}
`
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", source)})
	a, b, c, stray := &tower{name: "a"}, &tower{name: "b"}, &tower{name: "c"}, &tower{name: "stray"}
	// a clashes with b from 100 to 300 ms, and c from 200 to 400.
	send(t, cluster.Client(), a.takes(0, 1), b.takes(0, 7), c.takes(0, 2), stray.takes(0, 7), a.takes(100, 7), c.takes(200, 7), a.takes(300, 1), c.takes(400, 2))
	keepAlive(t, cluster.Client(), 500, a, b, c, stray)
	var text string
	await.Until(t, "the rule is clear", func() bool {
		text = run(t, command(t, cluster, "rules", "status"), 0)
		return strings.Contains(text, "all clear since 2026-09-21T14:13:20.4")
	})
	expectText(t, text, "WARNING: it has no predicate", "no rule reads 1 running process: stray")
	expectText(t, run(t, command(t, cluster, "report", "--whole"), 0), "clash  proven     2026-09-21T14:13:20.100000000Z  2026-09-21T14:13:20.400000000Z  300ms")

	page := newTab(t)
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#rules", "clash", "all 2 clear since", "misspelt", "no predicate")
	page.shows("#unread", "No rule reads stray")
}

func TestStatusNamesAClockInDoubtAndTheCure(t *testing.T) {
	t.Parallel()
	cluster, a, b := start(t, "[[a, b]]"), &tower{name: "a"}, &tower{name: "b"}
	// By their clocks, b hears from a 100 ms before that has sent.
	stamp := fmt.Sprintf(`,"hlc":[%d,1],"received":[{"process":"a","seq":2,"time":%[1]d,"hlc":[%[1]d,0]}]`, at(200))
	send(t, cluster.Client(), a.takes(0, 1), b.takes(0, 2), a.event(200, fmt.Sprintf(`,"hlc":[%d,0]`, at(200))), b.event(100, stamp))
	expectText(t, run(t, command(t, cluster, "status"), 0), "Clocks in doubt", "  b  uncertain  have its clock measured, or restart it")
	page := newTab(t)
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#doubted-clocks:not([hidden])", "In doubt, worst first: b.")
}
