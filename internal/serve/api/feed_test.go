package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// audience is a node, and followers of it.
type audience struct {
	apitest.Backend
	server    *httptest.Server
	published int64
}

func newAudience(t *testing.T) *audience {
	a := new(audience)
	a.server = httptest.NewServer(api.New(&a.Backend, api.Options{}))
	t.Cleanup(a.server.Close)
	return a
}

func (a *audience) join(t *testing.T, query, coding string) io.Reader {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, a.server.URL+"/v1/verdicts?follow=true"+query, nil)
	request.Header.Set("Accept-Encoding", coding)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return response.Body
}

// publish numbers violations by their from. The even ones are proven.
func (a *audience) publish(rule string, count int) {
	verdicts := make([]verdict.Verdict, count)
	for i := range verdicts {
		verdicts[i] = apitest.Violation(rule, "a", "b", a.published, a.published%2 == 0)
		a.published++
	}
	a.Publish(verdicts...)
}

// expectEach reads the violations whose numbers are multiples of step, up to total.
func expectEach(t *testing.T, body io.Reader, step, total int64) {
	lines := bufio.NewScanner(body)
	for want := int64(0); want < total; want += step {
		if !lines.Scan() {
			t.Errorf("the stream ended before verdict %d: %v", want, lines.Err())
			return
		}
		if v, cursor, err := jsonl.ParseVerdict(lines.Bytes()); err != nil || v.From != want || cursor != fmt.Sprint(want+1) {
			t.Errorf("verdict %d is %.200s", want, lines.Bytes())
			return
		}
	}
}

func TestFollowersWhoAskAlikeShareOneReading(t *testing.T) {
	const total = 3000
	a := newAudience(t)
	var readers sync.WaitGroup
	for round := range 30 {
		if round < 4 {
			all, proven, packed := a.join(t, "", "identity"), a.join(t, "&certainty=proven", "identity"), a.join(t, "", api.Snappy)
			readers.Go(func() { expectEach(t, all, 1, total) })
			readers.Go(func() { expectEach(t, proven, 2, total) })
			readers.Go(func() { expectEach(t, snappy.NewReader(packed), 1, total) })
			await.Until(t, "there is one subscription for each kind of follower", func() bool { return a.State().Open == 3 })
		}
		a.publish("r", total/30)
	}
	readers.Wait()
}

func TestAFollowerThatStallsHoldsUpNoOtherAndMissesNothing(t *testing.T) {
	const total = 30_000
	a := newAudience(t)
	stalled, prompt := a.join(t, "", "identity"), a.join(t, "", "identity")
	await.Until(t, "they share a subscription", func() bool { return a.State().Open == 1 })
	a.publish(strings.Repeat("r", 1000), total)
	expectEach(t, prompt, 1, total)
	expectEach(t, stalled, 1, total)
	await.Until(t, "they share one again", func() bool { return a.State().Open == 1 })
}
