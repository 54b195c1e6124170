package alert

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// cluster is the state that all nodes share.
type cluster struct {
	mu       sync.Mutex
	leader   int
	verdicts []verdict.Verdict
	values   map[string][][]byte
	rules    *rules.Set
	// restoredAt is how many of the verdicts a backup had.
	restoredAt int
}

func (c *cluster) change(leader int, verdicts ...verdict.Verdict) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leader, c.verdicts = leader, append(c.verdicts, verdicts...)
}

type node struct {
	*cluster
	id int
}

func (node) PageURL() string                         { return "http://node" }
func (node) Troubles(context.Context) []Trouble      { return nil }
func (node) Sync(context.Context) error              { return nil }
func (node) Status(context.Context, int) api.Status  { return api.Status{} }
func (n node) Rules() (*rules.Set, api.RulesVersion) { return n.rules, api.RulesVersion{} }

func (n node) RulesInForce() (*rules.Set, api.RulesVersion) { return n.Rules() }

func (node) Trail(api.Subscription, []uint32) []uint32 { return nil }

func (n node) SubscribeKept(after string, _ []uint32, filter api.Filter) (api.Subscription, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if at, _ := strconv.Atoi(after); at > len(n.verdicts) {
		after = strconv.Itoa(n.restoredAt)
	}
	return n.Subscribe(after, filter)
}

func (n node) Subscribe(after string, _ api.Filter) (api.Subscription, error) {
	at, _ := strconv.Atoi(after)
	return &subscription{cluster: n.cluster, at: at}, nil
}

func (n node) LeadsControl() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.leader == n.id
}

func (n node) Get(key string) (value []byte, version uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, value = range n.values[key] {
		version++
	}
	return value, version
}

func (n node) Put(_ context.Context, key string, value []byte, ifVersion uint64) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if uint64(len(n.values[key])) != ifVersion {
		return errors.New("stale")
	}
	n.values[key] = append(n.values[key], value)
	return nil
}

type subscription struct {
	api.Subscription
	*cluster
	at int
}

func (s *subscription) Cursor() string { return strconv.Itoa(s.at) }
func (*subscription) Close()           {}

func (s *subscription) Read(emit func(*verdict.Verdict)) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.at > len(s.verdicts) {
		return false, api.Errorf(api.CodeConflict, "the cursor is ahead")
	}
	for s.at < len(s.verdicts) {
		s.at++
		emit(&s.verdicts[s.at-1])
	}
	return false, nil
}

func TestDeliveryContinuesAcrossFailoverAndAnOutage(t *testing.T) {
	var down atomic.Bool
	messages := make(chan Episode, 100)
	webhook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var m Message
		if err := json.NewDecoder(r.Body).Decode(&m); err != nil || len(m.Episodes) != 1 {
			t.Error(m, err)
			return
		}
		if down.Load() {
			w.WriteHeader(http.StatusBadGateway)
			m.Episodes[0].Status = "refused"
		}
		messages <- m.Episodes[0]
	}))
	defer webhook.Close()
	await := func(status string) Episode {
		t.Helper()
		for deadline := time.After(time.Minute); ; {
			select {
			case e := <-messages:
				if e.Status == status {
					return e
				}
			case <-deadline:
				t.Fatalf("no %s episode", status)
			}
		}
	}

	c := &cluster{values: map[string][][]byte{}, rules: &rules.Set{Edges: [][2]string{{"t1", "t2"}}, Rules: []rules.Rule{{Name: "r"}}}}
	ctx, stop := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	for id := range 3 {
		a, err := New(Config{Webhooks: []string{webhook.URL}, Repeat: time.Hour}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		nodes.Go(func() { a.Run(ctx, node{c, id}) })
	}

	down.Store(true)
	c.change(0, proven(pair("r", verdict.Violated, 1)))
	first := await("refused")
	c.change(1)
	down.Store(false)
	second := await(firing)
	c.change(2, pair("r", verdict.Violated, 1), pair("r", verdict.Clear, 1))
	last := await(resolved)
	if first.ID != second.ID || first.ID != last.ID || last.Proven != 1 || last.Possible != 1 || last.Cursor != "1" {
		t.Errorf("the episode went from %+v through %+v to %+v", first, second, last)
	}
}

func TestAlertingGoesOnFromACursorThatIsAhead(t *testing.T) {
	var heard atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { heard.Store(true) }))
	defer webhook.Close()
	a, err := New(Config{Webhooks: []string{webhook.URL}, Repeat: time.Hour}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{values: map[string][][]byte{a.receivers[0].key(): {[]byte(`{"Version":1,"Cursor":"1000"}`)}}, rules: new(rules.Set)}
	c.change(0, pair("r", verdict.Violated, 1))
	go a.Run(t.Context(), node{c, 0})
	await.Until(t, "the violation alerts", heard.Load)
}

func TestErrorsDoNotShowAURLsSecret(t *testing.T) {
	closed := httptest.NewServer(nil)
	closed.Close()
	receivers, err := (&Config{Webhooks: []string{closed.URL + "/s3cret"}}).receivers()
	if err != nil {
		t.Fatal(err)
	}
	_, badURL := (&Config{Webhooks: []string{"hooks/s3cret"}}).receivers()
	for _, err := range []error{receivers[0].send(t.Context(), nil), badURL} {
		if err == nil || strings.Contains(err.Error()+receivers[0].name+receivers[0].key(), "s3cret") {
			t.Errorf("got %v from %s", err, receivers[0].name)
		}
	}
}
