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
		postLive(t, cluster, a.takes(presentMilliseconds(), 1), b.takes(presentMilliseconds()-20_000, 2))
		return strings.Contains(page.eval(`document.querySelector("#slow-clocks").textContent`), "b by 20")
	})
}

func TestAFilterSetInAnOutageShowsNoRowsOfOthers(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b], [c, d]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	send(t, cluster.Client(), a.takes(0, 7), b.takes(0, 7), a.beats(50), b.beats(50))
	fallSilent := keepAlive(t, cluster.Client(), 50, a, b)
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#now", "a – b")
	fallSilent()
	cluster.Nodes[0].Kill()
	page.shows("#trouble", "does not answer")
	page.do(chromedp.SendKeys(chromedp.CSS("#find"), "c"))
	page.shows("#now", "Not known.")
	page.shows("#verdicts", "Not known.")
}

func TestAChartWithNoRoomDrawsNothingUpsideDown(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	page.do(chromedp.Navigate(start(t, "[[a, b]]").URL()))
	heights := page.eval(`import("./assets/charts.js").then(({drawClocks}) => {
		const chart = document.createElementNS("http://www.w3.org/2000/svg", "svg");
		drawClocks(chart, [{process: "a", lo: -2e6, hi: 2e6, exceeded: false}], [], 5e6);
		return [...chart.querySelectorAll("rect")].map((rect) => Number(rect.getAttribute("height")) >= 0);
	})`)
	if heights != "true,true" {
		t.Errorf("whether the band and the bar have a height: %s", heights)
	}
}

func TestBadgesCanBeRead(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	page.do(chromedp.Navigate(start(t, "[[a, b]]").URL()))
	faint := page.eval(`["proven", "likely", "possible", "uncertain", "clear"].filter((kind) => {
		const panel = document.querySelector("#lists-panel"), badge = panel.appendChild(document.createElement("span"));
		badge.className = "badge " + kind;
		const canvas = document.createElement("canvas").getContext("2d");
		const luminance = (colour) => {
			canvas.fillStyle = colour;
			canvas.fillRect(0, 0, 1, 1);
			const [r, g, b] = [...canvas.getImageData(0, 0, 1, 1).data].map((c) => ((c / 255 + 0.055) / 1.055) ** 2.4);
			return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
		};
		const [, behind, text] = [getComputedStyle(panel).backgroundColor, getComputedStyle(badge).backgroundColor, getComputedStyle(badge).color].map(luminance);
		return Math.max(behind / text, text / behind) < 4.5;
	})`)
	if faint != "" {
		t.Errorf("these badges have a contrast under 4.5: %s", faint)
	}
}
