package e2e

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// keepAlive sends the towers' heartbeats, a millisecond apart from ms on, so that their states stay current.
// The towers are its own until it is stopped.
func keepAlive(t *testing.T, c *client.Client, ms int, towers ...*tower) (stop func()) {
	t.Helper()
	beat := func() error {
		ms++
		var beats strings.Builder
		for _, w := range towers {
			beats.WriteString(w.beats(ms))
		}
		_, err := c.Upload(context.WithoutCancel(t.Context()), strings.NewReader(beats.String()), client.Upload{Timeout: time.Minute})
		return err
	}
	must(t, beat())
	stopped := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-stopped:
				return
			case <-tick:
			}
			if err := beat(); err != nil {
				t.Error(err)
				return
			}
		}
	})
	stop = sync.OnceFunc(func() { close(stopped); sender.Wait() })
	t.Cleanup(stop)
	return stop
}

func TestAViolationWhoseEndIsUnknownSaysWhenItWasLastKnown(t *testing.T) {
	t.Parallel()
	page, cluster, a, b := newTab(t), start(t, "[[a, b]]"), &tower{name: "a"}, &tower{name: "b"}
	send(t, cluster.Client(), a.takes(0, 7), b.takes(0, 7), a.beats(2000), b.beats(3000))
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#last", "proven", "a – b", "last known at 2026-09-21 14:13:22")
	page.shows("#now", "None that is known.")
	page.shows("#now-proven", "0")
	page.shows("#summary", "2 processes")
	expectText(t, run(t, command(t, cluster, "status"), 0), "Violated now: 0", "when last known", "last known at 2026-09-21T14:13:22.000000000Z")

	page.click("#last button")
	page.shows("#evidence", "has not been seen to end")
	send(t, cluster.Client(), a.event(2500, `,"last":true`))
	page.shows("#evidence", "It ended at 2026-09-21T14:13:22.500000000Z")
	page.comesTo(`document.querySelector("#last").hidden`, "true")
	page.shows("#summary", "1 process running ·")
}

func TestANodeThatWakesCallsNothingOldCurrent(t *testing.T) {
	t.Parallel()
	cluster, a, b := start(t, "[[a, b]]"), &tower{name: "a"}, &tower{name: "b"}
	own, others := client.New(cluster.Addresses()[:1], secure.Client{}), client.New(cluster.Addresses()[1:], secure.Client{})
	t.Cleanup(own.Close)
	t.Cleanup(others.Close)
	send(t, own, a.takes(0, 7), b.takes(0, 7), a.beats(50), b.beats(50))
	lines(t, own, client.Query{})
	must(t, cluster.Nodes[0].Freeze())
	// That takes five seconds.
	await.Until(t, "the others find a and b silent", func() bool {
		status, err := others.Status(t.Context(), 1)
		return err == nil && status.Counts.LastViolated == 1
	})
	// It has much to catch up with.
	send(t, others, clashes(&tower{name: "x"}, &tower{name: "y"}, 0, 20_000))
	send(t, others, a.takes(100, 1), a.beats(200), b.beats(200))
	lines(t, others, client.Query{})
	must(t, cluster.Nodes[0].Thaw())
	for range 200 {
		var status api.Status
		must(t, json.Unmarshal([]byte(call(t, cluster.Nodes[0], "GET /v1/status", "").body), &status))
		if len(status.Stale) == 0 && status.Counts.Violated+status.Counts.LastViolated > 0 {
			t.Fatalf("on waking it says %+v", status)
		}
	}
}

func TestThePageStaysTrueOnAQuietCluster(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b], [c, d]]")
	then := int(time.Now().Add(-10*time.Minute).UnixNano()-at(0)) / 1e8
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, then, then+1))
	lines(t, cluster.Client(), client.Query{})

	page.do(chromedp.Navigate(cluster.URL() + "/?certainty=Proven"))
	page.comesTo(`document.querySelector("#certainty-note").hidden`, "false")
	page.shows("#verdicts", "a – b")
	page.comesTo(`document.querySelectorAll("#chart path").length > 0`, "true")
	if note := page.eval(`document.querySelector("#chart-note").textContent`); note != "" {
		t.Errorf("an incident of ten minutes ago is charted as %q", note)
	}

	page.click("#verdicts a")
	page.shows("#evidence", "a – b")
	page.do(chromedp.MouseEvent("mouseMoved", 1, 1), chromedp.KeyEvent(kb.Escape))
	const focused = `document.activeElement.matches("#verdicts a") && document.activeElement.textContent.includes("a – b")`
	page.comesTo(focused, "true")
	send(t, cluster.Client(), clashes(&tower{name: "c"}, &tower{name: "d"}, then, then+1))
	page.shows("#verdicts", "c – d")
	page.comesTo(focused, "true")
}

func TestTheEvidenceShowsEachValueAsItIs(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, `[[a, "b\u202ec"]]`)
	const state = `,"state":{"channel":7,"text":"7","nan":{"double":"NaN"},"big":9007199254740993}`
	a, b := &tower{name: "a"}, &tower{name: "b\u202ec"}
	send(t, cluster.Client(), a.event(0, state), b.event(0, state), a.beats(50), b.beats(50))
	page.do(chromedp.Navigate(cluster.URL()))
	page.click("#verdicts a")
	page.shows("#evidence table", "channel=7", `text="7"`, "nan=NaN", "big=9007199254740993", `b\u202ec`)
	page.lacks("body", "\u202e")
}

func TestWatchWarnsOfAShardWithNoQuorum(t *testing.T) {
	t.Parallel()
	backend := new(apitest.Backend)
	backend.Update(func(s *apitest.State) { s.Status = api.Status{Ready: true, Shards: 3, Stale: []int{2}} })
	node := httptest.NewServer(api.New(backend, api.Options{}))
	t.Cleanup(node.Close)
	launch(t, command(t, nil, "watch", "--cluster", node.Listener.Addr().String())).prints(t, "warning: verdicts of shard 2 may be delayed")
}

func TestTheMapAndTheClockPanelShowOneProcess(t *testing.T) {
	t.Parallel()
	const rules = "{epsilon: 5ms, rules: [{name: r, over: all, processes: [web-*], size: 1, when: p.channel == 0}]}"
	page, cluster, web := newTab(t), localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", rules)}), &tower{name: "web-1"}
	send(t, cluster.Client(), web.event(0, `,"offset":[39000000,41000000],"state":{"channel":0}`), web.beats(100))
	keepAlive(t, cluster.Client(), 100, web)
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#skew-note", "40 ms off")
	page.comesTo(`(() => {
		const map = document.querySelector("#network");
		const pixel = map.getContext("2d").getImageData(map.width / 2, map.height / 2, 1, 1).data.slice(0, 3);
		return "#" + Array.from(pixel, (c) => c.toString(16).padStart(2, "0")).join("") === getComputedStyle(map).getPropertyValue("--proven");
	})()`, "true")
}
