package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

// presentMilliseconds is the time that a tower with a right clock would give now.
func presentMilliseconds() int { return int(time.Since(time.Unix(0, at(0))).Milliseconds()) }

func TestPageGivesABadClockOneRow(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b], [a, tower-with-a-bad-clock], [b, tower-with-a-bad-clock]]")
	a, b, bad := &tower{name: "a"}, &tower{name: "b"}, &tower{name: "tower-with-a-bad-clock"}
	send(t, cluster.Client(), bad.takes(0, 99), clashes(a, b, 0, 1))
	for ms := 1000; ms <= 40_000; ms += 1000 {
		send(t, cluster.Client(), a.beats(ms), b.beats(ms), bad.event(ms, `,"offset":[100000000,146000000]`))
	}
	page.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(cluster.URL()+"?certainty=uncertain"))
	const doubts = `document.querySelectorAll("#verdicts .uncertain").length`
	page.comesTo(doubts, "25")
	page.comesTo(`document.querySelector("#filter-note").hidden`, "false")
	page.click(`#tabs [value=""]`)
	page.shows("#verdicts", "proven", "and earlier ones of "+bad.name)
	page.comesTo(doubts, "1")
	page.comesTo(`document.querySelector("#filter-note").hidden`, "true")
	page.shows("#skew-caption", "Out of bounds: "+bad.name, " ms")
	page.comesTo(`(({scrollWidth, clientWidth}) => scrollWidth <= clientWidth)(document.querySelector("#skew-caption"))`, "true")
}

func TestPageShowsPendingRules(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b]]")
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#summary", "rules version 1")
	run(t, command(t, cluster, "rules", "apply", "--from", time.Now().Add(time.Minute).Format(time.RFC3339), writeFile(t, "rules.yaml", clashRules("[[a, c]]"))), 0)
	page.shows("#summary", "rules version 1", "version 2 applies from")
}

func TestPageWaitsForEverySilentMemberUntilTheRuleIsDropped(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	const rules = "{epsilon: 5ms, rules: [{name: r, over: all, processes: [h-1, h-2, h-3], when: p.channel == 7}]}"
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", rules)})
	members := []*tower{{name: "h-1"}, {name: "h-2"}, {name: "h-3"}}
	for _, w := range members {
		send(t, cluster.Client(), w.takes(presentMilliseconds(), 1))
	}
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#waiting", "h-1", "h-2", "h-3")
	run(t, command(t, cluster, "retire", "h-1"), 0)
	for _, w := range members[1:] {
		send(t, cluster.Client(), w.event(presentMilliseconds(), `,"last":true`))
	}
	run(t, command(t, cluster, "rules", "apply", writeFile(t, "rules.yaml", clashRules("[[a, b]]"))), 0)
	page.shows("#summary", "rules version 2", "1 predicate ")
	page.shows("#waiting", "never seen")
	page.lacks("#waiting", "h-")
}

func TestPageNamesASlowClock(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	page.do(chromedp.Navigate(cluster.URL()))
	await.Until(t, "the slow clock is named", func() bool {
		send(t, cluster.Client(), a.takes(presentMilliseconds(), 1), b.takes(presentMilliseconds()-20_000, 2))
		return strings.Contains(page.eval(`document.querySelector("#slow-clocks").textContent`), "b by 20")
	})
}
