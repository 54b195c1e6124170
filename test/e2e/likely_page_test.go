package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func TestLikelyViolationsAreShownAndAlertedApart(t *testing.T) {
	t.Parallel()
	page, in := newTab(t), newInbox(t)
	// A pattern with no size may have members that are yet to report, so its violation is never proven.
	const idle = "  - {name: idle, over: all, processes: [web-*], when: p.channel == 0}\n"
	cluster := localtest.Start(t, local.Config{
		Rules: writeFile(t, "rules.yaml", clashRules("[[a, b], [c, d], [e, f]]")+idle),
		Args:  []string{"--alertmanager=http://" + alertmanager(t, in), "--alert-repeat=1s"},
	})
	measured := func(w *tower, ms, channel int) string {
		return w.event(ms, fmt.Sprintf(`,"offset":[-2000000,2000000],"state":{"channel":%d}`, channel))
	}
	// The first of a pair holds the channel until 100 ms, and the second takes it at about that time.
	handOver := func(first, second *tower, ms int) string {
		return measured(first, 0, 7) + measured(second, 0, 1) + first.takes(100, 2) + second.takes(ms, 7) + first.beats(3000) + second.beats(3000)
	}
	web1, web2 := &tower{name: "web-1"}, &tower{name: "web-2"}
	send(t, cluster.Client(), handOver(&tower{name: "a"}, &tower{name: "b"}, 99), handOver(&tower{name: "c"}, &tower{name: "d"}, 101),
		handOver(&tower{name: "e"}, &tower{name: "f"}, 102), measured(web1, 0, 0), measured(web2, 0, 0), web1.beats(9000), web2.beats(9000))
	keepAlive(t, cluster.Client(), 9000, web1, web2)

	receives(t, in, &in.notices, "the likely violation", func(n notice) bool { return n.Labels["processes"] == "a,b" && n.Labels["likely"] == "" })
	receives(t, in, &in.notices, "the summary", func(n notice) bool {
		return n.Labels["likely"] == "false" && n.Labels["rule"] == "clash" && n.Labels["processes"] == "" && n.Annotations["possible"] == "2"
	})
	page.do(chromedp.Navigate(cluster.URL() + "/?certainty=likely"))
	page.shows("#now-likely", "1")
	page.shows("#now", "likely", "web-1 – web-2")
	page.shows("#verdicts", "a – b")
	page.lacks("#verdicts", "c – d")
	page.click("#tabs [value=possible]")
	page.shows("#verdicts", "c – d", "unlikely")
	page.lacks("#verdicts", "a – b")
	expectText(t, run(t, command(t, cluster, "status"), 0), "Violated now: 1 (0 proven, 1 possible, of which 1 likely)\n  likely  idle")
}
