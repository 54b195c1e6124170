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

func startWithFlags(t *testing.T, rules string, flags ...string) *local.Cluster {
	t.Helper()
	return localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", rules), Args: flags})
}

func TestBothPagesShowEveryShardFromBehindAProxy(t *testing.T) {
	t.Parallel()
	const pairs = 8
	var edges, events []string
	for i := range pairs {
		a, b := &tower{name: fmt.Sprint("a", i)}, &tower{name: fmt.Sprint("b", i)}
		edges, events = append(edges, fmt.Sprintf("[%s, %s]", a.name, b.name)), append(events, clashes(a, b, 0, 2))
	}
	page, cluster := newTab(t), startWithFlags(t, clashRules("["+strings.Join(edges, ", ")+"]"), "--shards=3")
	send(t, cluster.Client(), events...)
	page.do(chromedp.Navigate("http://" + nginx(t, "/monitor/", cluster.Nodes[0]) + "/monitor/"))
	page.shows("#summary", "3 shards")
	page.comesTo(`document.querySelectorAll("#verdicts .proven").length`, fmt.Sprint(2*pairs))
	page.follow("#to-history")
	for i := range pairs {
		page.click(fmt.Sprintf("#report tr:nth-child(%d) a", i+1))
		pair := page.eval(`document.querySelector("#report [aria-current]").textContent`)
		page.shows("#verdicts li:nth-child(2)", pair)
		page.click("#verdicts li:nth-child(2) a")
		page.shows("#evidence", "clash: "+pair, "It ended at 2026-09-21T14:13:20.120")
		page.click("#explanation .close")
	}
}

func TestPageUnfoldsAFoldedVerdict(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b]]")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	// Each state lies within epsilon of hundreds of the other's.
	var events strings.Builder
	for seq := 1; seq <= 1000; seq++ {
		for _, w := range []*tower{a, b} {
			w.seq = seq
			fmt.Fprintf(&events, `{"process":%q,"seq":%d,"time":%d,"state":{"channel":1}}`+"\n", w.name, seq, at(0)+int64(seq)*20_000)
		}
	}
	send(t, cluster.Client(), events.String(), a.takes(30, 7), b.takes(30, 8), a.beats(9000), b.beats(9000))
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#verdicts", "folded")
	page.eval(`[...document.querySelectorAll("#verdicts a")].find((row) => row.textContent.includes("folded")).click()`)
	page.shows("#evidence", "This verdict is folded, and stands for")
	page.photograph("folded")
	page.do(chromedp.Navigate(cluster.URL() + "/history"))
	page.shows("#report", "a – b", "over ")
}

func TestPageSaysThatVerdictsHaveExpired(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), startWithFlags(t, clashRules("[[a, b]]"), "--retain=5s")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	first := presentMilliseconds()/100 - 25
	send(t, cluster.Client(), clashes(a, b, first, first+3))
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#verdicts", "a – b")
	link := page.eval(`document.querySelector("#verdicts a").href`)
	_, cursor, _ := strings.Cut(link, "verdict=")
	await.Until(t, "the verdict has expired", func() bool {
		now := presentMilliseconds()
		send(t, cluster.Client(), a.beats(now), b.beats(now))
		return call(t, cluster.Nodes[0], "GET /v1/explain?cursor="+cursor, "").refusal.Code == "expired"
	})
	page.do(chromedp.Navigate(link))
	page.shows("#evidence", "expired")
	page.do(chromedp.Navigate(cluster.URL() + "/history"))
	page.shows("#report", "a – b")
	page.click("#report a")
	page.shows("#verdicts", "have expired")
	page.photograph("expired")
}
