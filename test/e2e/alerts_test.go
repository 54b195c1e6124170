package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/alert"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// notice is an alert as Alertmanager passes it on.
type notice struct {
	Status, GeneratorURL string
	Labels, Annotations  map[string]string
}

// inbox is a webhook, for both Alertmanager's messages and skewmon's own.
type inbox struct {
	url      string
	mu       sync.Mutex
	notices  []notice
	episodes []alert.Episode
}

func newInbox(t *testing.T) *inbox {
	t.Helper()
	in := &inbox{}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct {
			Alerts   []notice
			Episodes []alert.Episode
		}
		if json.NewDecoder(r.Body).Decode(&message) == nil {
			in.mu.Lock()
			defer in.mu.Unlock()
			in.notices, in.episodes = append(in.notices, message.Alerts...), append(in.episodes, message.Episodes...)
		}
	}))
	t.Cleanup(server.Close)
	in.url = server.URL
	return in
}

// receives returns the first item of one of the inbox's lists that is wanted.
func receives[T any](t *testing.T, in *inbox, list *[]T, what string, wanted func(T) bool) (found T) {
	t.Helper()
	await.Until(t, what, func() bool {
		in.mu.Lock()
		defer in.mu.Unlock()
		i := slices.IndexFunc(*list, wanted)
		if i >= 0 {
			found = (*list)[i]
		}
		return i >= 0
	})
	return found
}

func (in *inbox) notified(t *testing.T, name, status string) notice {
	t.Helper()
	return receives(t, in, &in.notices, name+" is "+status, func(n notice) bool { return n.Labels["alertname"] == name && n.Status == status })
}

// serve starts the first of the programs that is installed, and returns its address.
func serve(t *testing.T, programs []string, config string, args ...string) string {
	t.Helper()
	i := slices.IndexFunc(programs, func(name string) bool {
		_, err := exec.LookPath(name)
		return err == nil
	})
	if i < 0 {
		t.Skipf("%s is not installed", programs[0])
	}
	port, err := local.Reserve("")
	must(t, err)
	t.Cleanup(port.Release)
	args = append(args, "--config.file="+writeFile(t, "config.yml", config), "--web.listen-address="+port.Address)
	launch(t, exec.CommandContext(t.Context(), programs[i], args...))
	return port.Address
}

func alertmanager(t *testing.T, in *inbox) string {
	t.Helper()
	config := fmt.Sprintf(`
route: {receiver: inbox, group_by: [alertname], group_wait: 0s, group_interval: 1s}
receivers: [{name: inbox, webhook_configs: [{url: %q}]}]`, in.url)
	return serve(t, []string{"prometheus-alertmanager", "alertmanager"}, config, "--cluster.listen-address=", "--storage.path="+t.TempDir())
}

func alerting(t *testing.T, edges string, args ...string) *local.Cluster {
	t.Helper()
	return localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules(edges)), Args: append(args, "--alert-repeat=1s")})
}

func TestAlertmanagerHearsOfAnEpisodeThroughFailovers(t *testing.T) {
	t.Parallel()
	in, a, b := newInbox(t), &tower{name: "a"}, &tower{name: "b"}
	cluster := alerting(t, "[[a, b]]", "--alertmanager=http://"+alertmanager(t, in), "--webhook="+in.url, "--alert-hold=2s", "--alert-wait=1h")
	send(t, cluster.Client(), clashes(a, b, 0, 3), a.takes(300, 7), b.takes(300, 7), a.beats(400), b.beats(400))
	firing := in.notified(t, "SkewmonViolated", "firing")
	expectText(t, run(t, command(t, cluster, "explain", firing.Annotations["cursor"]), 0), "Proven")
	if want := "/?process=a&verdict=" + firing.Annotations["cursor"]; !strings.HasSuffix(firing.GeneratorURL, want) || firing.Annotations["url"] != firing.GeneratorURL {
		t.Errorf("the alert links to %q", firing.GeneratorURL)
	}

	for _, node := range cluster.Nodes {
		must(t, node.Restart())
		must(t, cluster.WaitReady(patiently(t)))
	}
	send(t, cluster.Client(), a.takes(420, 1), b.takes(420, 2), clashes(a, b, 5, 6), a.beats(3000), b.beats(3000))
	resolved := in.notified(t, "SkewmonViolated", "resolved")
	if resolved.Labels["rule"] != "clash" || resolved.Labels["processes"] != "a,b" || resolved.Annotations["proven"] != "5" {
		t.Errorf("Alertmanager resolved %+v", resolved)
	}
	first := receives(t, in, &in.episodes, "an episode", func(alert.Episode) bool { return true })
	last := receives(t, in, &in.episodes, "its end", func(e alert.Episode) bool { return e.Status == "resolved" })
	if first.ID != last.ID || last.Proven != 5 || last.Possible != 0 {
		t.Errorf("the webhook's episode went from %+v to %+v", first, last)
	}
}

func TestOlderAlertsHideNoNewViolation(t *testing.T) {
	t.Parallel()
	var edges, events []string
	for i := range 13 {
		edges = append(edges, fmt.Sprintf("[a%d, b%d]", i, i))
		a, b := &tower{name: fmt.Sprint("a", i)}, &tower{name: fmt.Sprint("b", i)}
		events = append(events, a.takes(0, 7)+b.takes(0, 7)+a.beats(50)+b.beats(50))
	}
	in := newInbox(t)
	cluster := alerting(t, "["+strings.Join(edges, ", ")+"]", "--alertmanager=http://"+alertmanager(t, in), "--alert-wait=1h")
	send(t, cluster.Client(), events[:12]...)
	receives(t, in, &in.notices, "a storm", func(n notice) bool { return n.Labels["storm"] == "true" })
	send(t, cluster.Client(), events[12])
	receives(t, in, &in.notices, "the new violation", func(n notice) bool { return strings.Contains(n.Annotations["summary"], "a12, b12") })
}

func TestAlertsResolveWhenAProcessLeavesOrIsRemoved(t *testing.T) {
	t.Parallel()
	const pods = "  - {name: pods, over: pairs, processes: [pod-*], when: a.channel == b.channel}\n"
	in := newInbox(t)
	cluster := localtest.Start(t, local.Config{
		Rules: writeFile(t, "rules.yaml", clashRules("[[a, b], [c, d]]")+pods),
		Args:  []string{"--alertmanager=http://" + alertmanager(t, in), "--alert-repeat=1s", "--alert-hold=1s", "--alert-wait=1s"},
	})
	hears := func(status, name, processes string) {
		t.Helper()
		receives(t, in, &in.notices, fmt.Sprint(name, " of ", processes, " is ", status), func(n notice) bool {
			return n.Status == status && n.Labels["alertname"] == name && n.Labels["processes"] == processes
		})
	}
	a, b, stays, leaves := &tower{name: "a"}, &tower{name: "b"}, &tower{name: "pod-1"}, &tower{name: "pod-2"}
	for _, w := range []*tower{a, b, stays, leaves} {
		send(t, cluster.Client(), w.takes(0, 7), w.beats(50))
	}
	hears("firing", "SkewmonViolated", "pod-1,pod-2")
	hears("firing", "SkewmonViolated", "a,b")
	send(t, cluster.Client(), a.beats(3000))
	hears("firing", "SkewmonWaiting", "b")

	send(t, cluster.Client(), leaves.event(60, `,"last":true`), stays.beats(3000))
	hears("resolved", "SkewmonViolated", "pod-1,pod-2")
	run(t, command(t, cluster, "rules", "apply", writeFile(t, "rules.yaml", clashRules("[[c, d]]")+pods)), 0)
	hears("resolved", "SkewmonViolated", "a,b")
	hears("resolved", "SkewmonWaiting", "b")
}

// loneLeader is a cluster that always leads, and saves nothing.
type loneLeader struct{ apitest.Backend }

func (*loneLeader) Troubles(context.Context) []alert.Trouble          { return nil }
func (*loneLeader) ReadReports() ([]byte, error)                      { return nil, nil }
func (*loneLeader) WriteReports([]byte) error                         { return nil }
func (*loneLeader) PageURL() string                                   { return "" }
func (*loneLeader) LeadsControl() bool                                { return true }
func (*loneLeader) Get(string) ([]byte, uint64)                       { return nil, 0 }
func (*loneLeader) Put(context.Context, string, []byte, uint64) error { return nil }

func (l *loneLeader) RulesInForce() (*rules.Set, api.RulesVersion) { return l.Rules() }

func (*loneLeader) Trail(api.Subscription, []uint32) []uint32 { return nil }

func (l *loneLeader) SubscribeKept(after string, _ []uint32, filter api.Filter) (api.Subscription, error) {
	return l.Subscribe(after, filter)
}

func TestAlertsFireAndResolveWhateverTheNodesClock(t *testing.T) {
	t.Parallel()
	address := alertmanager(t, newInbox(t))
	direct := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	firing := func() int {
		var alerts []any
		response, err := direct.Get("http://" + address + "/api/v2/alerts")
		if err != nil {
			return -1
		}
		defer response.Body.Close()
		if json.NewDecoder(response.Body).Decode(&alerts) != nil {
			return -1
		}
		return len(alerts)
	}
	await.Until(t, "Alertmanager answers", func() bool { return firing() == 0 })
	// The clock in a bubble starts in the year 2000.
	for _, year := range []int{2000, 2100} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)))
			cluster, violation := new(loneLeader), apitest.Violation("r", "a", "b", origin, true)
			cluster.Update(func(s *apitest.State) {
				s.Rules = &rules.Set{Edges: [][2]string{{"a", "b"}}, Rules: []rules.Rule{{Name: "r"}}}
			})
			alerter, err := alert.New(alert.Config{Alertmanagers: []string{"http://" + address}, Repeat: time.Minute}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
			must(t, err)
			go alerter.Run(t.Context(), cluster)
			for i, v := range []verdict.Verdict{violation, {Predicate: violation.Predicate, Status: verdict.Clear}} {
				cluster.Publish(v)
				time.Sleep(5 * time.Second)
				if got := firing(); got != 1-i {
					t.Errorf("in %d, after a verdict that is %v, %d alerts fire", year, v.Status, got)
				}
			}
		})
	}
}

func TestAStormGivesFewAlertsWithEveryViolationCounted(t *testing.T) {
	const towers = 600
	var edges, events []string
	for i := range towers {
		w := &tower{name: fmt.Sprint("t", i)}
		edges, events = append(edges, fmt.Sprintf("[t%d, t%d]", i, (i+1)%towers)), append(events, w.takes(0, 7), w.beats(50))
	}
	in := newInbox(t)
	cluster := alerting(t, "["+strings.Join(edges, ", ")+"]", "--webhook="+in.url, "--alert-wait=2s")
	send(t, cluster.Client(), events...)
	receives(t, in, &in.episodes, "a storm of violations", func(e alert.Episode) bool { return e.Storm && e.Proven == towers-10 && e.Subjects == towers-10 })
	receives(t, in, &in.episodes, "a storm of waits", func(e alert.Episode) bool { return e.Storm && e.Kind == alert.Waiting })
	in.mu.Lock()
	defer in.mu.Unlock()
	ids := map[string]bool{}
	for _, e := range in.episodes {
		ids[e.ID] = true
	}
	if len(ids) > 22 {
		t.Errorf("%d episodes", len(ids))
	}
}

func TestPrometheusReportsAClusterThatCannotReportItself(t *testing.T) {
	in := newInbox(t)
	var broken atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if broken.Load() {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer webhook.Close()
	manager, cluster := alertmanager(t, in), alerting(t, "[[a, b]]", "--webhook="+webhook.URL, "--alert-hold=1h")
	example, err := os.ReadFile("../../examples/prometheus/alerts.yml")
	must(t, err)
	address := serve(t, []string{"prometheus"}, fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}
scrape_configs: [{job_name: skewmon, static_configs: [{targets: ["%s"]}]}]`,
		writeFile(t, "alerts.yml", regexp.MustCompile(`for: \w+`).ReplaceAllString(string(example), "for: 0s")),
		manager, strings.Join(cluster.Addresses(), `", "`)), "--storage.tsdb.path="+t.TempDir(), "--rules.alert.resend-delay=1s")

	yields := func(query string) {
		await.Until(t, "Prometheus answers "+query, func() bool {
			response, err := http.Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(query))
			if err != nil {
				return false
			}
			defer response.Body.Close()
			var answer struct{ Data struct{ Result []any } }
			return json.NewDecoder(response.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
		})
	}
	yields(`count(skewmon_verdicts_total{certainty="proven"} == 0) == 3`)
	a, b := &tower{name: "a"}, &tower{name: "b"}
	// The dashboard needs a wait, which is not sampled in a process's first request, an uncertain span and a refusal.
	send(t, cluster.Client(), clashes(a, b, 0, 1))
	send(t, cluster.Client(), clashes(a, b, 1, 3), a.event(300, `,"state":{}`), a.takes(350, 1), a.beats(400), b.beats(400))
	run(t, command(t, cluster, "state", "--at=now", "--process=nobody"), 2)
	yields(`count(skewmon_verdicts_total{certainty="proven"} == 3) == 3 and absent(ALERTS)`)
	yields(`increase(skewmon_verdicts_total{certainty="proven"}[5m]) > 0`)
	broken.Store(true)
	in.notified(t, "SkewmonAlertsUndelivered", "firing")
	for _, query := range dashboardQueries(t) {
		yields(query)
	}
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	yields(`ALERTS{alertname="SkewmonNotReady"}`)
	in.notified(t, "SkewmonNodeDown", "firing")
	in.notified(t, "SkewmonNotReady", "firing")
}

func TestTheExampleRulesFireAtPrometheussDefaultIntervals(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	run(t, exec.CommandContext(patiently(t), "promtool", "test", "rules", "../../examples/prometheus/alerts_test.yml"), 0)
}
