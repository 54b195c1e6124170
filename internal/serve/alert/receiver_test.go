package alert

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// run alerts on one node until stop is called, or the test ends.
func run(t *testing.T, config Config, n Cluster) (stop func()) {
	t.Helper()
	a, err := New(config, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { a.Run(ctx, n); close(done) }()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}

func takeAll(Message) int { return http.StatusOK }

func TestACommaPartsURLsOnlyBeforeAnother(t *testing.T) {
	receivers, err := (&Config{Webhooks: []string{"http://a/topic?tags=warning,db, https://b/x", "http://c,"}}).receivers()
	var urls []string
	for _, r := range receivers {
		urls = append(urls, r.url)
	}
	if want := []string{"http://a/topic?tags=warning,db", "https://b/x", "http://c"}; err != nil || !slices.Equal(urls, want) {
		t.Errorf("got %q, %v", urls, err)
	}
	if _, err := (&Config{Alertmanagers: []string{"http://a:9093,b:9093"}}).receivers(); err == nil {
		t.Error("a second host with no scheme is taken")
	}
}

func TestAReceiverIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	date := time.Now().Add(-time.Hour) // Its clock is not ours.
	for value, want := range map[string]time.Duration{
		"30": 30 * time.Second, date.Add(time.Minute).UTC().Format(http.TimeFormat): time.Minute, "99999999999": longestRest, "soon": 0, "": 0,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", date.UTC().Format(http.TimeFormat))
			w.Header().Set("Retry-After", value)
			w.WriteHeader(http.StatusTooManyRequests)
		}))
		receivers, _ := (&Config{Webhooks: []string{server.URL}}).receivers()
		r, before := receivers[0], time.Now()
		if err := r.send(t.Context(), nil); err == nil || want > 0 && !r.resting(before.Add(want-1)) || r.resting(time.Now().Add(want)) {
			t.Errorf("Retry-After: %s gives %v, and no rest of %v", value, err, want)
		}
		server.Close()
	}
}

func TestANewSecretInAURLAlertsNothingAgain(t *testing.T) {
	for name, url := range map[string]func(base, secret string) string{
		"password": func(base, secret string) string { return strings.Replace(base, "//", "//user:"+secret+"@", 1) },
		"path":     func(base, secret string) string { return base + "/" + secret },
		"query":    func(base, secret string) string { return base + "/?token=" + secret },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPager(t, takeAll)
			c := &cluster{values: map[string][][]byte{}, rules: &rules.Set{Edges: [][2]string{{"t1", "t2"}}, Rules: []rules.Rule{{Name: "r"}}}}
			config := Config{Webhooks: []string{url(p.url, "old")}, Repeat: time.Hour}
			receivers, _ := config.receivers()
			stop := run(t, config, node{c, 0})
			c.change(0, pair("r", verdict.Violated, 1), pair("r", verdict.Clear, 1))
			await.Until(t, "the resolution to be saved", func() bool {
				saved, _ := node{c, 0}.Get(receivers[0].key())
				return len(p.statuses()) == 2 && !strings.Contains(string(saved), firing)
			})
			stop()
			config.Webhooks = []string{url(p.url, "new")}
			c.change(0, pair("r", verdict.Violated, 1))
			run(t, config, node{c, 0})
			await.Until(t, "the next violation", func() bool { return len(p.statuses()) > 2 })
			if e := p.episodes()[2]; e.Cursor != "3" || e.Possible != 1 {
				t.Errorf("the receiver is next told of %+v", e)
			}
		})
	}
}

// Leaders take turns while a new secret is rolled out, and it may be rolled back.
func TestASecretThatComesBackAlertsNothingAgain(t *testing.T) {
	p := newPager(t, takeAll)
	c := &cluster{values: map[string][][]byte{}, rules: &rules.Set{Edges: [][2]string{{"t1", "t2"}}, Rules: []rules.Rule{{Name: "r"}}}}
	for i, secret := range []string{"old", "new", "old", "new"} {
		config := Config{Webhooks: []string{p.url + "/" + secret}, Repeat: time.Hour}
		receivers, _ := config.receivers()
		c.change(0, pair("r", verdict.Violated, 1), pair("r", verdict.Clear, 1))
		stop := run(t, config, node{c, 0})
		await.Until(t, "the resolution to be saved", func() bool {
			saved, _ := node{c, 0}.Get(receivers[0].key())
			return len(p.statuses()) == 2*i+2 && !strings.Contains(string(saved), firing)
		})
		stop()
		if e := p.episodes()[2*i]; e.Cursor != strconv.Itoa(2*i+1) || e.Possible != 1 {
			t.Fatalf("in turn %d the receiver is told of %+v", i, e)
		}
	}
}

// troubled is a node that has no quorum.
type troubled struct {
	node
	well chan struct{}
}

func (n troubled) Troubles(context.Context) []Trouble {
	select {
	case <-n.well:
		return nil
	default:
		return []Trouble{{Name: "no-quorum", Summary: "shard 0 has no quorum"}}
	}
}

func TestANodeThatDoesNotLeadTellsOfItsOwnTrouble(t *testing.T) {
	refusals := 1
	p := newPager(t, func(Message) int {
		if refusals--; refusals >= 0 {
			return http.StatusBadGateway
		}
		return http.StatusOK
	})
	n := troubled{node{&cluster{leader: -1}, 0}, make(chan struct{})}
	run(t, Config{Webhooks: []string{p.url}, Repeat: time.Hour, TroubleFor: time.Millisecond}, n)
	await.Until(t, "the alert", func() bool { return len(p.statuses()) == 1 })
	close(n.well)
	await.Until(t, "its end", func() bool { return len(p.statuses()) == 2 })
	if e := p.episodes(); e[0].Kind != Monitor || e[0].Reason != "no-quorum" || e[0].Node != "node" || e[0].Status != firing || e[1].ID != e[0].ID || e[1].Status != resolved {
		t.Errorf("the receiver got %+v", e)
	}
}

func TestAViolationDoesNotLapseInAnOutageOfTheMonitor(t *testing.T) {
	now := time.Now()
	alerts := (&Config{Repeat: time.Minute}).alertmanagerBody([]Episode{{Kind: Violated, Status: firing}, {Kind: Monitor, Status: firing}}, now).([]postableAlert)
	if lasts := alerts[0].EndsAt.Sub(now); lasts < 24*time.Hour {
		t.Errorf("Alertmanager would resolve a violation after %v of silence", lasts)
	}
	if lasts := alerts[1].EndsAt.Sub(now); lasts != 4*time.Minute {
		t.Errorf("a trouble that a restart has forgotten fires for %v", lasts)
	}
}
