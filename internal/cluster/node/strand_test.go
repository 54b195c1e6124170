package node_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// heard is a verdict's line, with its cursor cut out.
type heard struct{ predicate, text, cursor string }

func hear(line []byte) (heard, error) {
	v, cursor, err := jsonl.ParseVerdict(line)
	if err != nil {
		return heard{}, err
	}
	return heard{fmt.Sprint(v.Rule, v.Processes), strings.Replace(string(line), cursor, "", 1), cursor}, nil
}

// followBusily gathers all verdicts, as a follower for which any rate is busy.
func followBusily(t *testing.T, c *client.Client) (sofar func() []heard) {
	var (
		mu      sync.Mutex
		seen    []heard
		running sync.WaitGroup
	)
	running.Go(func() {
		err := c.Verdicts(t.Context(), client.Query{Follow: true, Status: "all", BusyAt: 1}, func(line []byte) error {
			next, err := hear(line)
			mu.Lock()
			defer mu.Unlock()
			seen = append(seen, next)
			return err
		})
		if t.Context().Err() == nil {
			t.Errorf("the follower ended: %v", err)
		}
	})
	t.Cleanup(running.Wait)
	return func() []heard {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clip(seen)
	}
}

func (m *member) heardAfter(cursor string) (all []heard) {
	m.t.Helper()
	m.must(func(ctx context.Context) error {
		all = nil
		return m.Verdicts(ctx, client.Query{After: cursor, Status: "all"}, func(line []byte) error {
			next, err := hear(line)
			all = append(all, next)
			return err
		})
	})
	return all
}

// wantTheMergedStream checks that a follower got each predicate's verdicts as one node gives them, and that its cursors resume there.
func wantTheMergedStream(t *testing.T, m *member, followed func() []heard) {
	t.Helper()
	decided := m.heardAfter("")
	await.Until(t, "the follower", func() bool { return len(followed()) >= len(decided) })
	got := followed()
	for cut := len(got); cut > 0; cut -= 1 + len(got)/6 {
		timelines := map[string][]string{}
		for _, h := range slices.Concat(got[:cut], m.heardAfter(got[cut-1].cursor)) {
			timelines[h.predicate] = append(timelines[h.predicate], h.text)
		}
		for _, h := range decided {
			rest := timelines[h.predicate]
			if len(rest) == 0 || rest[0] != h.text {
				t.Fatalf("resumed after %d of %d verdicts, it has %q in place of %s", cut, len(got), rest[:min(len(rest), 1)], h.text)
			}
			timelines[h.predicate] = rest[1:]
		}
	}
}

// awaitWriters returns once so many nodes write verdicts between two looks, and do so again.
func awaitWriters(t *testing.T, members []*member, want int) {
	t.Helper()
	const written = "skewmon_http_verdicts_total"
	for range 2 {
		before, writers := map[*member]float64{}, 0
		for _, m := range members {
			before[m] = m.metric(written)
		}
		await.Until(t, fmt.Sprint(want, " nodes to write verdicts"), func() bool {
			// Metrics are dear, and a look at every turn would take the nodes' time.
			time.Sleep(100 * time.Millisecond)
			for m, count := range before {
				if m.metric(written) > count {
					delete(before, m)
					writers++
				}
			}
			return writers >= want
		})
	}
}

func TestABusyFollowerReadsEachShardAtAHolderThroughSplitsMovesAndFailures(t *testing.T) {
	const count = 6
	first := startAll(plan(t, 1, 0, ring(count)))
	later := newcomers(t, first, 6)
	stop, followed := towers(t, addresses(first), count), followBusily(t, client.New(addresses(first), secure.Client{}))
	await.Until(t, "a verdict", func() bool { return len(followed()) > 0 })

	first[0].beginAdding(later[:3])
	first[0].awaitShards(2)
	all := slices.Concat(first, later[:3])
	awaitWriters(t, all, 2)

	victim := holders(all, 1)[0]
	victim.stop()
	awaitWriters(t, slices.DeleteFunc(slices.Clone(all), func(m *member) bool { return m == victim }), 2)
	startAll([]*member{victim})

	first[0].beginAdding(later[3:])
	await.Until(t, "more shards", func() bool { r := first[0].roster(); return r.Moving() == 0 && len(r.Shards) > 2 })
	all = slices.Concat(first, later)
	awaitWriters(t, all, 3)

	leaver := holders(all, 1)[0]
	all = slices.DeleteFunc(all, func(m *member) bool { return m == leaver })
	all[0].change(node.Change{Drain: leaver.config.Address})
	awaitWriters(t, all, 2)

	stop()
	wantTheMergedStream(t, all[0], followed)
}

func TestABusyFollowerBehindAProxyStaysThere(t *testing.T) {
	const count = 8
	members := startAll(plan(t, 3, 3, ring(count)))
	var surveys atomic.Int64
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: members[0].config.Address})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.ShardsPath {
			surveys.Add(1)
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	stop, followed := towers(t, addresses(members), count), followBusily(t, client.New([]string{proxy.URL}, secure.Client{}))
	await.Until(t, "two surveys", func() bool { return surveys.Load() >= 2 })
	stop()
	for _, m := range members[1:] {
		if written := m.metric("skewmon_http_verdicts_total"); written > 0 {
			t.Errorf("a node that the follower was not given wrote %v verdicts", written)
		}
	}
	wantTheMergedStream(t, members[1], followed)
}

func TestAShardIsReadApartOnlyFromACursorPastEverySplit(t *testing.T) {
	const count = 8
	first := startAll(plan(t, 1, 0, ring(count)))
	later, stop := newcomers(t, first, 3), towers(t, addresses(first), count)
	m := first[0]
	await.Until(t, "some verdicts", func() bool { return len(m.heardAfter("")) > 10 })
	early := m.heardAfter("")[0].cursor
	m.beginAdding(later)
	m.awaitShards(2)
	await.Until(t, "a verdict of the new shard", func() bool {
		return slices.ContainsFunc(m.heardAfter(""), func(h heard) bool { return strings.Contains(h.cursor, "_") })
	})
	stop()
	all := m.heardAfter("")
	latest := all[len(all)-1].cursor
	for query, want := range map[string]api.Code{
		"follow&shard=0&after=" + early:          api.CodeConflict,
		"follow&shard=1&after=" + all[0].cursor:  api.CodeConflict,
		"follow&shard=2&after=" + latest:         api.CodeBadInput,
		"follow&shard=0&shard=1&after=" + latest: api.CodeBadInput,
		"follow&shard=0&after=now":               api.CodeBadInput,
		"shard=0&after=" + latest:                api.CodeBadInput,
		"follow&shard=1&after=" + latest:         "",
	} {
		err := m.settle(func(ctx context.Context) error {
			body, err := m.Open(ctx, http.MethodGet, "/v1/verdicts?"+query, nil)
			if err == nil {
				body.Close()
			}
			return err
		})
		if (err == nil) != (want == "") || err != nil && refusal(t, err).Code != want {
			t.Errorf("%s gave %v, and not %q", query, err, want)
		}
	}
}
