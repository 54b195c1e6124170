package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func startWithRule(t *testing.T, rule string) *local.Cluster {
	t.Helper()
	return localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", "{epsilon: 5ms, rules: [{name: r, "+rule+"}]}")})
}

func TestPageEvidenceFollowsAStretchPastItsFirstStates(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), startWithRule(t, "over: pairs, processes: [a, b], for: 2s, when: a.channel % 10 == b.channel % 10")
	a, b := &tower{name: "a"}, &tower{name: "b"}
	send(t, cluster.Client(), a.takes(0, 7), b.takes(0, 7), a.takes(500, 17), b.takes(600, 17), heartbeats(600, 3000, a, b))
	page.do(chromedp.Navigate(cluster.URL()))
	page.click("#verdicts a.proven")
	page.shows("#evidence .course", "No verdict has ended it yet")
	send(t, cluster.Client(), a.takes(4000, 1), heartbeats(4000, 8000, a, b))
	page.shows("#evidence .course", "It ended at")

	// The row is drawn anew while the dialog is open, so the browser cannot give the focus back by itself.
	page.eval(`document.querySelector("#verdicts").replaceChildren()`)
	page.shows("#verdicts", "proven")
	page.do(chromedp.Click(chromedp.CSS("#explanation .close")))
	page.comesTo(`document.activeElement.matches("#verdicts a.proven")`, "true")
}

func databases(n int) (members []*tower) {
	for i := range n {
		members = append(members, &tower{name: fmt.Sprint("db-", i+1)})
	}
	return members
}

// lagging puts the members whose index is listed on channel 1, and the others on 0.
func lagging(ms int, members []*tower, indexes string) string {
	var events strings.Builder
	for i, m := range members {
		events.WriteString(m.takes(ms, strings.Count(indexes, fmt.Sprint(i+1))))
	}
	return events.String()
}

const threeLag = "over: all, processes: [db-*], at_least: 3, when: p.channel == 1"

func TestPageNamesTheMembersThatViolateACount(t *testing.T) {
	t.Parallel()
	page, cluster, members := newTab(t), startWithRule(t, threeLag+", size: 8"), databases(8)
	send(t, cluster.Client(), lagging(0, members, ""), lagging(100, members, "578"), heartbeats(100, 200, members...))
	keepAlive(t, cluster.Client(), 200, members...)
	page.do(chromedp.Navigate(cluster.URL() + "?process=db-1"))
	for _, list := range []string{"#now", "#verdicts"} {
		page.shows(list+" .proven", "db-5 – db-7 – db-8", "3 of 8 members")
		page.lacks(list+" .proven", "more")
	}
	page.follow("nav a")
	page.comesTo(`document.querySelector("#process").value`, "db-1")
	page.click("#report a")
	page.shows("#verdicts .proven", "db-5 – db-7 – db-8", "3 of 8 members")
}

func TestHistoryKeepsGroupsWithTheSameFirstMembersApart(t *testing.T) {
	t.Parallel()
	page, cluster, members := newTab(t), startWithRule(t, threeLag), databases(9)
	eight := members[:8]
	send(t, cluster.Client(), lagging(0, eight, ""), lagging(100, eight, "678"), lagging(900, eight, ""),
		lagging(1000, members, ""), lagging(1100, members, "789"), lagging(1200, members, ""), heartbeats(1200, 9000, members...))
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#verdicts", "db-9", "db-6")
	page.follow("nav a")
	page.click("#report tr:first-child a")
	page.shows("#verdicts-note", "Oldest first")
	if listed := page.eval(`document.querySelectorAll("#verdicts .proven").length`); listed != "1" {
		t.Errorf("the group of eight was violated once, and lists %s violations", listed)
	}
}
