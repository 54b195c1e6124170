package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestPageLeadsFromARangeOfTimeToItsEvidence(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, `[[a, b], ["<i>c", d]]`)
	a, b, c, d := &tower{name: "a"}, &tower{name: "b"}, &tower{name: "<i>c"}, &tower{name: "d"}
	send(t, cluster.Client(), clashes(a, b, 0, 150), clashes(c, d, 0, 3))
	choose := func(from, to string) {
		page.eval(fmt.Sprintf(`document.querySelector("#from").value = %q, document.querySelector("#to").value = %q`, from, to))
		page.do(chromedp.Click(chromedp.CSS("#range > button")))
	}
	const listed = `document.querySelectorAll("#verdicts a").length`

	page.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(cluster.URL()))
	page.follow("nav a")
	page.shows("#report tr:first-child", "a – b", "3 s", "150")
	page.shows("#report tr:last-child", "<i>c – d", "60 ms")
	page.shows("#notes", "2 predicates have yet to decide")
	page.do(chromedp.Click(chromedp.CSS("#report tr:first-child a")))
	page.comesTo(listed, "100")
	page.do(chromedp.Click(chromedp.CSS("#more")))
	page.comesTo(listed, "150")

	choose("2026-09-21 14:13:22", "2026-09-21 14:13:21")
	page.shows("#trouble", "from", "to")
	page.lacks("#report", "a – b")

	choose("2026-09-21 14:13:21", "2026-09-21 16:13:22+02:00")
	page.shows("#report tr:first-child", "200 ms")
	page.comesTo(listed, "10")
	page.do(chromedp.Click(chromedp.CSS("#verdicts li:first-child a")))
	page.shows("#evidence", "proven", "a – b", "14:13:21.000")

	page.do(chromedp.Navigate(page.eval("location.href")))
	page.shows("#evidence", "14:13:21.000")
	page.shows("#report tr:first-child", "200 ms")
	page.comesTo(listed, "10")
	page.comesTo(`document.querySelector("#from").value`, "2026-09-21 14:13:21")
}

func TestHistoryTakesTheTimesThatCommandsTake(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, `[[a, b], [c, d]]`)
	first := presentMilliseconds()/100 - 600
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, first, first+3), clashes(&tower{name: "c"}, &tower{name: "d"}, first, first+2))
	choose := func(from, to, process string) {
		page.eval(fmt.Sprintf(`[%q, %q, %q].forEach((typed, i) => document.querySelectorAll("#range input")[i].value = typed)`, from, to, process))
		page.do(chromedp.Click(chromedp.CSS("#range > button")))
	}
	page.do(chromedp.Navigate(cluster.URL() + `/history?predicate=["clash","a`))
	page.shows("#verdicts-note", "link is cut short")

	choose("-1h30m", "now", "")
	page.shows("#report tr:first-child", "a – b", "60 ms")
	page.click("#report tr:first-child a")
	page.shows("#verdicts", "a – b")
	choose("-5m", "now", "c")
	page.shows("#report tr:first-child", "c – d", "40 ms")
	page.lacks("#verdicts", "a – b")

	choose("-2d", "-1d", "")
	page.shows("#report-note", "No violated or uncertain time")
	page.lacks("#report", "a – b")
}
