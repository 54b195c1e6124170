package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/alert"
)

// tab is a tab of a real Chromium.
type tab struct {
	t   testing.TB
	ctx context.Context
}

// unseenFeatures are mostly the browser's own controls, which cost more to start than a page does.
const unseenFeatures = "Translate,InitialWebUI,PreloadTopChromeWebUI,WebUIReloadButton,WebUIOmniboxPopup,WebUIOmniboxAimPopup,WebUIOmniboxFullPopup,SpareRendererForSitePerProcess"

// newTab fails the test on an uncaught exception, or on anything that the page's
// content policy blocks, such as a request to another host.
func newTab(tb testing.TB, more ...chromedp.ExecAllocatorOption) tab {
	tb.Helper()
	if testing.Short() {
		tb.Skip("it starts a browser")
	}
	path, err := exec.LookPath("chromium")
	if err != nil {
		tb.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-features", unseenFeatures), chromedp.WindowSize(1440, 900))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, endBrowser := chromedp.NewExecAllocator(patiently(tb), append(options, more...)...)
	ctx, endTab := chromedp.NewContext(ctx)
	console, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for message, err := range console {
			if err == nil && (message.IsException() || strings.Contains(message.Text, "Content Security Policy")) {
				tb.Errorf("the console says: %s", message)
			}
		}
	}()
	tb.Cleanup(func() { endTab(); endBrowser(); <-read })
	return tab{tb, ctx}
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

// click waits until an element can be seen, and clicks it in the same instant.
// The mouse could miss one in the live lists, which may move between its aim and its press.
func (b tab) click(selector string) {
	b.t.Helper()
	b.comesTo(fmt.Sprintf(`((e) => {
		e?.scrollIntoView({block: "nearest"});
		const box = e?.getClientRects()[0];
		if (!box || !e.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2))) return false;
		e.focus();
		e.click();
		return true;
	})(document.querySelector(%q))`, selector), "true")
}

// follow clicks a link to another page, and waits for that. Until then the old page may vanish under an expression.
func (b tab) follow(selector string) {
	b.t.Helper()
	_, err := chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS(selector)))
	must(b.t, err)
}

// eval returns an expression's value as text, once it has one.
func (b tab) eval(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("Promise.resolve("+expression+").then(String)", chromedp.EvalAwaitPromise))
	must(b.t, err)
	return text
}

// shows waits until the element's text includes every part.
func (b tab) shows(selector string, parts ...string) {
	b.t.Helper()
	defer func() {
		if b.t.Failed() {
			b.t.Log("the page says:", b.eval(`[...document.querySelectorAll("#trouble, #evidence")].map((e) => e.textContent)`))
		}
	}()
	for _, part := range parts {
		await.Until(b.t, selector+" shows "+part, func() bool {
			return strings.Contains(b.eval(fmt.Sprintf("document.querySelector(%q)?.textContent", selector)), part)
		})
	}
}

func TestPage(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	cluster := start(t, strings.TrimSuffix(exactEdges, "]")+", [c, d], [d, absent]]")
	c, d := &tower{name: "c"}, &tower{name: "d"}
	send(t, cluster.Client(), exactEvents)
	page.do(chromedp.Navigate(cluster.URL()))
	page.shows("#verdicts", "proven", "<img src=x>", "15:25:39.545250561")
	page.shows("#waiting", "absent", "never seen")
	page.shows("#chart-note", "1 proven")

	page.eval(`document.querySelector("#verdicts a").click()`)
	page.shows("#evidence table", exactText, exactTime, "<img src=x>")
	page.shows("#evidence svg", "ε")
	if images := page.eval("document.images.length"); images != "1" {
		t.Errorf("a name became markup: the page has %s images", images)
	}

	page.do(chromedp.Click(chromedp.CSS("#explanation .close")))
	send(t, cluster.Client(), c.takes(0, 7), d.takes(0, 7), c.beats(50), d.beats(50))
	keepAlive(t, cluster.Client(), 50, c, d)
	page.shows("#now-proven", "1")

	// Searching centres the map on c, whatever becomes of its size, so a click there picks c's only edge.
	page.shows("#verdicts", "c – d")
	page.do(chromedp.SendKeys(chromedp.CSS("#find"), "c"), chromedp.EmulateViewport(1440, 1100))
	page.eval("new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn)))")
	page.do(chromedp.Click(chromedp.CSS("#network")))
	page.shows("#evidence h2", "c – d")
	page.shows("#summary", "build ")
}

// lacks waits until the element's text does not include the part.
func (b tab) lacks(selector, part string) {
	b.t.Helper()
	b.comesTo(fmt.Sprintf("document.querySelector(%q).textContent.includes(%q)", selector, part), "false")
}

// comesTo waits until an expression has a value.
func (b tab) comesTo(expression, want string) {
	b.t.Helper()
	await.Until(b.t, expression+" is "+want, func() bool { return b.eval(expression) == want })
}

const isStale = `document.body.classList.contains("stale")`

func TestPageNeverShowsOldFiguresAsLive(t *testing.T) {
	t.Parallel()
	page, cluster := newTab(t), start(t, "[[a, b]]")
	own, others := cluster.Nodes[0], cluster.Nodes[1:]
	send(t, cluster.Client(), clashes(&tower{name: "x"}, &tower{name: "y"}, 0, 2000))
	page.do(chromedp.Navigate(cluster.URL()))
	page.comesTo(isStale, "false")
	page.shows("#now", "Nothing.")
	page.shows("#event-rate", "0")
	page.eval(`new MutationObserver(() => { self.rates = (self.rates ?? new Set()).add(document.querySelector("#event-rate").textContent) })
		.observe(document.querySelector("#event-rate"), {childList: true})`)

	must(t, own.Freeze())
	frozen := time.Now()
	page.comesTo(isStale, "true")
	if took := time.Since(frozen); took > 6*time.Second {
		t.Errorf("a frozen node looked live for %v", took)
	}
	page.shows("#trouble", "does not answer", "is old")
	page.shows("#nodes", own.Address+" · does not answer", others[0].Address+" · not known")
	must(t, own.Thaw())
	page.comesTo(isStale, "false")

	must(t, others[0].Freeze())
	page.shows("#nodes", others[0].Address+" · down")
	others[1].Kill()
	page.shows("#trouble", "not ready", "old or missing")
	page.shows("#now", "Not known.")
	page.shows("#now-proven", "–")
	page.comesTo(isStale, "true")

	own.Kill()
	page.shows("#nodes", own.Address+" · does not answer")
	must(t, own.Start())
	page.shows("#trouble", "not ready", "old or missing")
	must(t, others[0].Thaw())
	must(t, others[1].Start())
	page.comesTo(isStale, "false")
	page.shows("#event-rate", "0")
	if rates := page.eval(`[...rates].sort()`); rates != "0,–" {
		t.Errorf("with no events, the rate read %s", rates)
	}
}

func TestPageLeadsFromAnAlertToTheEvidence(t *testing.T) {
	t.Parallel()
	page, in := newTab(t), newInbox(t)
	const edges = "[[a, b], [c, d], [e, f], [g, h]]"
	cluster := alerting(t, edges, "--webhook="+in.url, "--shards=2")
	a, b, c, d, e, f := &tower{name: "a"}, &tower{name: "b"}, &tower{name: "c"}, &tower{name: "d"}, &tower{name: "e"}, &tower{name: "f"}
	g, h := &tower{name: "g"}, &tower{name: "h"}
	send(t, cluster.Client(), a.takes(0, 7), b.takes(0, 7), a.beats(50), b.beats(50))
	first := receives(t, in, &in.episodes, "an alert", func(alert.Episode) bool { return true })
	// Others bury that violation, and then the rules change.
	send(t, cluster.Client(), clashes(c, d, 0, 2000), clashes(g, h, 0, 2000), e.takes(0, 7), e.takes(1, 1), f.takes(2, 7), e.beats(3000), f.beats(3000))
	run(t, command(t, cluster, "rules", "apply", writeFile(t, "rules.yaml", clashRules(strings.Replace(edges, "]]", "], [b, c]]", 1)))), 0)
	send(t, cluster.Client(), a.beats(300_000), b.beats(300_000))

	page.do(chromedp.Navigate(first.URL))
	page.shows("#evidence", "clash: a – b", "has not been seen to end", "still held at 2026-09-21T14:18:20")
	page.do(chromedp.Click(chromedp.CSS("#explanation .close")))
	page.comesTo("location.search", "?process=a")
	page.shows("#verdicts", "a – b")
	page.lacks("#verdicts", "c – d")
	fallSilent := keepAlive(t, cluster.Client(), 300_000, a, b)
	page.shows("#now", "proven", "a – b")
	page.click("#now button")
	page.shows("#evidence", "proven", "clash: a – b")
	page.eval("history.back()")
	page.comesTo(`document.querySelector("#explanation").open`, "false")

	// The filter has centred the map on a, so a click there picks its red line.
	page.do(chromedp.Click(chromedp.CSS("#network")))
	page.comesTo(`location.search.startsWith("?process=a&verdict=")`, "true")
	fallSilent()
	send(t, cluster.Client(), a.takes(301_000, 1), b.beats(302_000))
	page.do(chromedp.Reload())
	page.shows("#evidence", "clash: a – b", "It ended at 2026-09-21T14:18:21.000000000Z")
	page.lacks("#evidence table", "2026-09-21T14:18:20")

	page.do(chromedp.Navigate(cluster.URL()))
	page.click("#tabs [value=possible]")
	page.do(chromedp.Reload())
	page.shows("#tabs [aria-pressed=true]", "possible")
	page.shows("#verdicts", "e – f")
	page.lacks("#verdicts", "proven")
}

func TestPageDrawsAPatternsPresentMembers(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	const rules = "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [pod-*], when: a.channel == b.channel}]}"
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", rules)})
	pods := []*tower{{name: "pod-1"}, {name: "pod-2"}, {name: "pod-3"}, {name: "other"}}
	for i, pod := range pods {
		send(t, cluster.Client(), pod.takes(0, i))
	}
	page.do(chromedp.Navigate(cluster.URL()))
	const drawn = `[...document.querySelector("#names").options].map((option) => option.value)`
	page.comesTo(drawn, "pod-1,pod-2,pod-3")
	send(t, cluster.Client(), pods[1].event(50, `,"last":true`), pods[0].beats(3000), pods[2].beats(3000))
	page.comesTo(drawn, "pod-1,pod-3")
}

func TestLongNamesAreNeverCutAlike(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	page.do(chromedp.Navigate(start(t, "[[a, b]]").URL()))
	for names, longest := range map[string]int{
		"[1, 2, 10].map((i) => `payments-production-europe-west-replica-${i}`)":                              23,
		"[1, 2, 10].map((i) => `payments-production-${i}.europe-west.cluster.internal`)":                     23,
		`["eu", "us"].flatMap((at) => [1, 2].map((i) => "store-" + at + "-production-ledger-replica-" + i))`: 40,
	} {
		page.comesTo(fmt.Sprintf(`import("./assets/names.js").then(({shorten}) => {
			const labels = shorten(%s);
			return new Set(labels).size === labels.length && labels.every((label) => label.length <= %d);
		})`, names, longest), "true")
	}
}

func TestLayoutGivesEveryProcessItsOwnPlace(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	page.do(chromedp.Navigate(start(t, "[[a, b]]").URL()))
	// Each graph lists the neighbours of node i among 600.
	for name, neighbours := range map[string]string{
		"wrapped grid": "[1, 24, 25].map((step) => (i + step) % 600)", "line": "i > 0 ? [i - 1] : []",
		"star": "i > 0 ? [0] : []", "pairs": "i % 2 ? [i - 1] : []", "tree": "i > 0 ? [(i - 1) >> 1] : []",
	} {
		places := page.eval(`import("./assets/layout.js").then(({layOut}) => {
			const {x, y, lines} = layOut(600, Array.from({length: 600}, (_, i) => (` + neighbours + `).flatMap((j) => [i, j])).flat());
			return lines.every(Number.isFinite) && new Set(Array.from(x, (_, i) => x[i].toFixed(2) + " " + y[i].toFixed(2))).size;
		})`)
		if places != "600" {
			t.Errorf("%s: %s places", name, places)
		}
	}
}

func TestPageAsksForAToken(t *testing.T) {
	t.Parallel()
	page, keys := newTab(t, chromedp.IgnoreCertErrors), t.TempDir()
	must(t, secure.Create(keys, nil))
	read, err := secure.LoadClient(filepath.Join(keys, "read"))
	must(t, err)
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Credentials: keys})
	field := chromedp.CSS("#login[open] #token")
	page.do(chromedp.Navigate(cluster.URL()), chromedp.WaitVisible(field), chromedp.SendKeys(field, read.Token+"\r"))
	page.shows("#summary", "1 predicate")
}

func TestAnotherSitesPageCannotSendEvents(t *testing.T) {
	t.Parallel()
	page := newTab(t)
	node := start(t, "[[a, b]]").Nodes[0]
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "another site") }))
	defer other.Close()
	page.do(chromedp.Navigate(other.URL))
	page.eval(fmt.Sprintf(`fetch("http://%s/v1/events", {method: "POST", mode: "no-cors", body: %q})`, node.Address, (&tower{name: "a"}).takes(0, 1)))
	if got := call(t, node, "GET /v1/events?process=a", ""); got.body != "" {
		t.Errorf("the page saved %s", got.body)
	}
	expectText(t, call(t, node, "GET /metrics", "").body, `skewmon_http_errors_total{code="forbidden"} 1`)
}
