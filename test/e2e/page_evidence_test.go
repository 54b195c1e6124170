package e2e

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// heartbeats has each tower beat every 10 ms, after one time and up to another.
func heartbeats(after, last int, towers ...*tower) string {
	var events strings.Builder
	for ms := after + 10; ms <= last; ms += 10 {
		for _, w := range towers {
			events.WriteString(w.beats(ms))
		}
	}
	return events.String()
}

// openClash opens the evidence of a clash that has held for 2 s.
func openClash(t *testing.T) (_ tab, _ *local.Cluster, a, b *tower) {
	t.Helper()
	page, cluster := newTab(t), start(t, "[[tower-north, tower-south]]")
	a, b = &tower{name: "tower-north"}, &tower{name: "tower-south"}
	send(t, cluster.Client(), a.takes(0, 7), b.takes(0, 7), heartbeats(0, 50, a, b))
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#verdicts", "proven")
	send(t, cluster.Client(), heartbeats(50, 2000, a, b))
	page.eval(`document.querySelector("#verdicts a").click()`)
	page.shows("#evidence .course", "after 2s")
	return page, cluster, a, b
}

func TestPageEvidenceFollowsAViolation(t *testing.T) {
	t.Parallel()
	page, cluster, a, b := openClash(t)
	for range 7 {
		page.eval(`[...document.querySelectorAll("#evidence button")].find((b) => b.textContent === "Zoom out").click()`)
	}
	// The first whisker is the ruler, which is 5 ms long.
	const barSeconds = `Math.round(0.005 * document.querySelector("#evidence .mark").getBBox().width / document.querySelector("#evidence .whisker").getBBox().width)`
	page.comesTo(barSeconds, "2")
	send(t, cluster.Client(), heartbeats(2000, 3000, a, b))
	page.shows("#evidence table", "still held at 2026-09-21T14:13:23.0")
	page.comesTo(barSeconds, "3")
	send(t, cluster.Client(), heartbeats(3000, 3990, a, b), a.takes(4000, 1), b.beats(4000))
	page.shows("#evidence .course", "It ended at")
	page.comesTo(barSeconds, "4")
}

func TestPageEvidenceStopsWithItsRule(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	began := presentMilliseconds() - 100
	send(t, cluster.Client(), a.takes(began, 7), b.takes(began, 7), heartbeats(began, began+100, a, b))
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#verdicts", "a – b")
	page.eval(`document.querySelector("#verdicts a").click()`)
	page.shows("#evidence .course", "not been seen to end")
	run(t, command(t, cluster, "rules", "apply", writeFile(t, "rules.yaml", strings.Replace(clashRules("[[a, b]]"), "clash", "other", 1))), 0)
	await.Until(t, "the evidence stops counting", func() bool {
		send(t, cluster.Client(), a.beats(presentMilliseconds()), b.beats(presentMilliseconds()))
		return strings.Contains(page.eval(`document.querySelector("#evidence .course").textContent`), "when its rule was dropped or changed")
	})
}

func TestPageEvidenceTakesARetirementForNoEnd(t *testing.T) {
	t.Parallel()
	page, cluster, a, _ := openClash(t)
	page.shows("#waiting", "tower-")
	run(t, command(t, cluster, "retire", a.name), 0)
	page.shows("#evidence", "last known to hold at", "unknown after")
}

func TestPageEvidenceIsReadableOnAPhone(t *testing.T) {
	t.Parallel()
	page, _, _, _ := openClash(t)
	page.do(chromedp.EmulateViewport(390, 844))
	page.comesTo(`document.querySelector("#evidence svg text").getBoundingClientRect().height >= 11`, "true")
	page.comesTo(`document.querySelector("#evidence td").getBoundingClientRect().height < 30`, "true")
	page.comesTo(`document.querySelector("#explanation").scrollWidth <= innerWidth`, "true")
}

func TestPageEvidenceStaysClosedAndOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	page, cluster, _, _ := openClash(t)
	page.do(chromedp.Click(chromedp.CSS("#explanation .close")))
	page.comesTo("location.search", "")
	page.comesTo(`navigation.entries().slice(0, navigation.currentEntry.index).some((entry) => entry.url.includes("verdict"))`, "false")

	cluster.Nodes[0].Kill()
	page.eval(`document.querySelector("#verdicts a").click()`)
	page.shows("#evidence", "Trying again")
	must(t, cluster.Nodes[0].Start())
	page.shows("#evidence h2", "tower-north – tower-south")
}
