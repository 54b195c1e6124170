package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// photograph saves a screenshot in the folder that SKEWMON_SCREENSHOTS names, if any.
func (b tab) photograph(name string) {
	b.t.Helper()
	if folder := os.Getenv("SKEWMON_SCREENSHOTS"); folder != "" {
		image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(folder, name+".png"), image, 0o600))
	}
}

// tooltips lists what the map says, wherever the pointer is.
const tooltips = `((map, said) => {
	const box = map.getBoundingClientRect();
	for (let x = 0; x < box.width; x += 5) for (let y = 0; y < box.height; y += 5) {
		map.dispatchEvent(new PointerEvent("pointermove", {clientX: box.x + x, clientY: box.y + y}));
		said.add(document.querySelector("#hover").textContent);
	}
	return [...said].filter((text) => text.endsWith(" now")).sort();
})(document.querySelector("#network"), new Set())`

func TestASumLeadsWithItsLargestTerm(t *testing.T) {
	t.Parallel()
	const rule = "over: all, processes: [db-*], size: 30, sum: p.channel, above: 1000"
	page, cluster, members := newTab(t), startWithRule(t, rule), databases(30)
	var events strings.Builder
	for _, m := range members {
		events.WriteString(m.takes(0, 10))
	}
	events.WriteString(members[26].takes(100, 5000) + heartbeats(100, 200, members...))
	rules := writeFile(t, "rules.yaml", "{epsilon: 5ms, rules: [{name: r, "+rule+"}]}")
	expectText(t, run(t, command(t, nil, "check", "--rules", rules, writeFile(t, "trace.jsonl", events.String())), 1), " r  db-27 #2", "total 5")
	send(t, cluster.Client(), events.String())
	keepAlive(t, cluster.Client(), 200, members...)
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#now .proven", "db-27", "total 5290", "1 of 30")
	const leads = `document.querySelector("#verdicts .proven .name")?.textContent.startsWith("db-27")`
	page.comesTo(leads, "true")
	page.shows("#verdicts .proven", "total 5")
	page.photograph("sum")
	page.click("#verdicts .proven")
	page.shows("#evidence", "r: db-27", "total 5", "channel=5000")
	page.lacks("#evidence", "does not give this verdict")
	page.photograph("sum-evidence")
	page.do(chromedp.Navigate(cluster.URL() + "/history"))
	page.click("#report a")
	page.comesTo(leads, "true")
}

func TestAStretchOfACountNamesThoseWhoKeepItUp(t *testing.T) {
	t.Parallel()
	page, members := newTab(t), databases(8)
	cluster := startWithRule(t, "over: all, processes: [db-*], size: 8, at_least: 2, for: 1s, when: p.channel == 1")
	send(t, cluster.Client(), lagging(0, members, ""), lagging(100, members, "68"), heartbeats(100, 2000, members...))
	stop := keepAlive(t, cluster.Client(), 2000, members...)
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#now .proven", "db-6 – db-8", "2 of 8")
	page.photograph("stretch")
	stop()
	send(t, cluster.Client(), lagging(3000, members, "4568"), lagging(3500, members, "45"), heartbeats(3500, 4000, members...))
	keepAlive(t, cluster.Client(), 4000, members...)
	page.shows("#now .proven", "db-4 – db-5", "2 of 8")
	page.comesTo(tooltips, "db-4: proven now,db-5: proven now")

	page.click("#now button")
	page.shows("#evidence .course", "No verdict has ended it yet", "until 2026-09-21T14:13:23.000")
	cluster.Nodes[0].Kill()
	page.shows("#evidence", "This is old", "UTC")
	page.photograph("dead-node")
}

func TestTheClocksPanelNamesOnlyAGroupsBadClock(t *testing.T) {
	t.Parallel()
	page, cluster, members := newTab(t), startWithRule(t, threeLag+", size: 8"), databases(8)
	page.do(chromedp.Navigate(cluster.URL()))
	const caption = `document.querySelector("#skew-caption").textContent`
	began := time.Now()
	for time.Since(began) < time.Minute && !strings.Contains(page.eval(caption), "db-") {
		now := presentMilliseconds()
		var events strings.Builder
		for i, m := range members {
			// The last three would violate the rule.
			events.WriteString(m.takes(now+3000*strings.Count(m.name, "7"), i/5))
		}
		call(t, cluster.Nodes[0], "POST /v1/events", events.String())
		time.Sleep(100 * time.Millisecond)
	}
	page.photograph("clocks")
	if said := page.eval(caption); said != "May disagree: db-7" {
		t.Errorf("the panel says %q", said)
	}
}

func TestTheTimelineShadesOnlyTheViolationThoughSomeMembersHaveNoLane(t *testing.T) {
	t.Parallel()
	page, members := newTab(t), databases(20)
	cluster := startWithRule(t, "over: all, processes: [db-*], size: 20, when: p.channel == 1")
	// By name, db-9 is the last.
	var events strings.Builder
	for _, m := range members {
		events.WriteString(m.takes(0, 1-strings.Count(m.name, "-9")))
	}
	send(t, cluster.Client(), events.String(), members[8].takes(1000, 1), members[8].takes(1200, 0), heartbeats(1990, 2000, members...))
	page.do(chromedp.Navigate(cluster.URL()))
	page.click("#verdicts .proven")
	page.shows("#evidence svg", "from", "+200 ms")
	page.photograph("timeline")
	for tick, edge := range map[string]string{"from": "band.x", "+200 ms": "band.x + band.width"} {
		page.comesTo(fmt.Sprintf(`((band, texts) => Math.abs(%s - texts.find((text) => text.textContent === %q).getAttribute("x")) < 1)(
			document.querySelector("#evidence .band").getBBox(), [...document.querySelectorAll("#evidence svg text")])`, edge, tick), "true")
	}
}

func TestHistoryTakesTheTimesThatThePagePrintsAndGivesADoubtOneRow(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	send(t, cluster.Client(), a.takes(0, 1), b.takes(0, 2))
	for ms := 1000; ms <= 12_000; ms += 1000 {
		send(t, cluster.Client(), a.beats(ms), b.event(ms, `,"offset":[-90000000,90000000]`))
	}
	page.do(chromedp.Navigate(cluster.URL() + "/history"))
	page.click("#report a")
	page.shows("#verdicts-note", "Oldest first")
	page.photograph("history")
	page.shows("#verdicts", "skew for 1", " s")
	page.comesTo(`document.querySelectorAll("#verdicts a").length`, "1")
	for typed, want := range map[string]string{"00:44:12": "today T00:44:12Z", "00:44:12.5 UTC": "today T00:44:12.5Z", "2026-09-21 14:13:21 UTC": "2026-09-21T14:13:21Z"} {
		page.comesTo(fmt.Sprintf(`(document.querySelector("#from").value = %q, document.querySelector("#range > button").click(),
			new URLSearchParams(location.search).get("from").replace(new Date().toISOString().slice(0, 10), "today "))`, typed), want)
	}
}
