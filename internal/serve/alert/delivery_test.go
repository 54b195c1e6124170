package alert

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// pager is a webhook that keeps the episodes that it takes. It first asks admit.
type pager struct {
	url   string
	mu    sync.Mutex
	heard []Episode
}

func newPager(t *testing.T, admit func(Message) (status int)) *pager {
	t.Helper()
	p := new(pager)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var m Message
		if err := json.NewDecoder(r.Body).Decode(&m); err != nil {
			return
		}
		status := admit(m)
		if w.WriteHeader(status); status == http.StatusOK {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.heard = append(p.heard, m.Episodes...)
		}
	}))
	t.Cleanup(server.Close)
	p.url = server.URL
	return p
}

func (p *pager) episodes() []Episode {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.heard)
}

func (p *pager) statuses() (list []string) {
	for _, e := range p.episodes() {
		list = append(list, e.Status)
	}
	return list
}

func (p *pager) serve(t *testing.T, nodes ...Cluster) {
	t.Helper()
	for _, n := range nodes {
		run(t, Config{Webhooks: []string{p.url}, Repeat: time.Hour}, n)
	}
}

func TestAMessageThatIsOvertakenByTheNextLeadersIsPutRight(t *testing.T) {
	t.Parallel()
	var first atomic.Bool
	overtaken := make(chan struct{})
	release := sync.OnceFunc(func() { close(overtaken) })
	defer release()
	p := newPager(t, func(Message) int {
		if !first.Swap(true) {
			<-overtaken
		}
		return http.StatusOK
	})
	c := &cluster{values: map[string][][]byte{}, rules: twoEdges}
	c.change(0, pair("r", verdict.Violated, 1))
	p.serve(t, node{c, 0}, node{c, 1})
	await.Until(t, "a message is on its way", first.Load)
	c.change(1, pair("r", verdict.Clear, 1))
	await.Until(t, "the next leader resolves it", func() bool { return slices.Contains(p.statuses(), resolved) })
	release()
	await.Until(t, "the last word is right", func() bool { return slices.Equal(p.statuses(), []string{firing, resolved, firing, resolved}) })
}

// sleeper believes that it leads until a write of its own has failed.
type sleeper struct {
	node
	woken *atomic.Bool
}

func (s sleeper) LeadsControl() bool { return !s.woken.Load() }

func (s sleeper) Put(ctx context.Context, key string, value []byte, ifVersion uint64) error {
	err := s.node.Put(ctx, key, value, ifVersion)
	if err != nil {
		s.woken.Store(true)
	}
	return err
}

func TestALeaderThatHasBeenDeposedSendsNothing(t *testing.T) {
	t.Parallel()
	p := newPager(t, func(Message) int { return http.StatusOK })
	c := &cluster{values: map[string][][]byte{}, rules: twoEdges}
	old, keys := sleeper{node{c, 0}, new(atomic.Bool)}, receiver{url: p.url}
	p.serve(t, old)
	await.Until(t, "it has saved its state", func() bool { _, version := old.Get(keys.key()); return version > 0 })
	_, turn := old.Get(keys.turnKey())
	if err := (node{c, 1}).Put(t.Context(), keys.turnKey(), nil, turn); err != nil {
		t.Fatal(err)
	}
	c.change(1, pair("r", verdict.Violated, 1))
	await.Until(t, "it finds out", old.woken.Load)
	if told := p.statuses(); len(told) > 0 {
		t.Errorf("it sent %v", told)
	}
}

func TestABurstReachesAReceiverThatLimitsItsBodies(t *testing.T) {
	t.Parallel()
	const burst, limit = 100, 60
	for _, refusal := range []int{http.StatusRequestEntityTooLarge, http.StatusBadGateway} {
		t.Run(fmt.Sprint(refusal), func(t *testing.T) {
			t.Parallel()
			p := newPager(t, func(m Message) int {
				if len(m.Episodes) > limit {
					return refusal
				}
				return http.StatusOK
			})
			c := &cluster{values: map[string][][]byte{}, rules: twoEdges}
			for n := range burst {
				c.change(0, pair(fmt.Sprint("rule-", n), verdict.Violated, 1))
			}
			p.serve(t, node{c, 0})
			await.Until(t, "every episode fires and resolves", func() bool { return len(p.statuses()) == 2*burst })
		})
	}
}

// crowd has more waits than a status lists at first.
type crowd struct {
	node
	last *atomic.Bool
}

func (c crowd) Status(_ context.Context, limit int) api.Status {
	status := api.Status{Rules: api.RulesVersion{Version: 1}}
	for range listed {
		status.Waiting = append(status.Waiting, api.Wait{Process: "unnamed"})
	}
	if c.last.Load() && limit > listed {
		status.Waiting = append(status.Waiting, api.Wait{Process: "t1"})
	}
	return status
}

func TestAThousandWaitsHideNoOther(t *testing.T) {
	t.Parallel()
	p := newPager(t, func(Message) int { return http.StatusOK })
	c := crowd{node{&cluster{values: map[string][][]byte{}, rules: twoEdges}, 0}, new(atomic.Bool)}
	c.last.Store(true)
	p.serve(t, c)
	await.Until(t, "the wait fires", func() bool { return len(p.statuses()) > 0 })
	c.last.Store(false)
	await.Until(t, "it resolves", func() bool { return slices.Equal(p.statuses(), []string{firing, resolved}) })
}

func TestARestoreOfOneShardReplaysNoIncidents(t *testing.T) {
	t.Parallel()
	p := newPager(t, func(Message) int { return http.StatusOK })
	key := (&receiver{url: p.url}).key()
	c := &cluster{values: map[string][][]byte{key: {[]byte(`{"Version":1,"Cursor":"1000"}`)}}, rules: twoEdges, restoredAt: 2}
	c.change(0, pair("r", verdict.Violated, 1), pair("r", verdict.Clear, 1), pair("r", verdict.Violated, 2))
	p.serve(t, node{c, 0})
	await.Until(t, "the new violation fires", func() bool { return len(p.statuses()) > 0 })
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.heard) != 1 || p.heard[0].Processes[0] != "t2" {
		t.Errorf("it sent %+v", p.heard)
	}
}

func TestAnEpisodeKeepsItsIDIfItsLeaderIsLostWhileSendingIt(t *testing.T) {
	t.Parallel()
	ids, lost := make(chan string, 100), make(chan struct{})
	var first atomic.Bool
	p := newPager(t, func(m Message) int {
		if ids <- m.Episodes[0].ID; !first.Swap(true) {
			<-lost
		}
		return http.StatusOK
	})
	defer close(lost)
	c, waits := &cluster{values: map[string][][]byte{}, rules: twoEdges}, new(atomic.Bool)
	waits.Store(true)
	p.serve(t, crowd{node{c, 0}, waits}, crowd{node{c, 1}, waits})
	await.Until(t, "a message is on its way", first.Load)
	c.change(1)
	await.Until(t, "the next leader sends", func() bool { return len(ids) > 1 })
	if a, b := <-ids, <-ids; a != b {
		t.Errorf("the episode %s became %s", a, b)
	}
}

// riot has more violations than a status lists at first.
type riot struct{ node }

func (riot) Status(_ context.Context, limit int) api.Status {
	status := api.Status{Rules: api.RulesVersion{Version: 1}, Counts: api.Counts{Violated: listed + 1}}
	status.Violated = slices.Repeat([]api.PredicateStatus{{Rule: "other"}}, min(limit, status.Counts.Violated))
	return status
}

func TestAStormResolvesAfterAFailoverBesideAThousandViolations(t *testing.T) {
	t.Parallel()
	p := newPager(t, func(Message) int { return http.StatusOK })
	const saved = `{"Version":1,"Exact":true,"Episodes":[{"State":{"kind":"violated","rule":"r","storm":true,"subjects":5,"Announced":true}}]}`
	p.serve(t, riot{node{&cluster{values: map[string][][]byte{(&receiver{url: p.url}).key(): {[]byte(saved)}}, rules: twoEdges}, 0}})
	await.Until(t, "the storm resolves", func() bool { return slices.Contains(p.statuses(), resolved) })
}
