package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/sdk"
)

func TestOneSetsLargeGroupsBlockNoOtherSetsChange(t *testing.T) {
	t.Parallel()
	s := startSecured(t, local.Config{Nodes: 1})
	rules, events := "rules:\n", ""
	for i := range 5 {
		rules += fmt.Sprintf("- {name: r%d, over: pairs, processes: [db-*], when: a.k == b.k}\n", i)
	}
	for i := range 1800 {
		events += fmt.Sprintf(`{"process":"db-%d","seq":1,"time":%d,"state":{"k":%[1]d}}`+"\n", i, time.Now().UnixNano())
	}
	for _, request := range [][2]string{{"PUT /v1/rules?set=db", rules}, {"POST /v1/events", events}, {"GET /v1/processes", ""}} {
		if _, refusal := s.ask("admin", 0, request[0], request[1]); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if _, refusal := s.ask("admin", 0, "PUT /v1/rules?set=radio", "rules: [{name: two, over: pairs, processes: [a, b], when: a.k == b.k}]"); refusal != nil {
		t.Fatal(refusal)
	}
	more := rules + "- {name: more, over: pairs, processes: [db-*], when: a.k == b.k}\n"
	if status, _ := s.ask("admin", 0, "PUT /v1/rules?set=db", more); status != http.StatusBadRequest {
		t.Errorf("the large set grows further, with status %d", status)
	}
}

// fleet starts processes with default options on one connection, under a token with a rate.
func (s secured) fleet(rate string, size int) (towers []*sdk.Process) {
	s.t.Helper()
	s.as("admin", 0, "token", "add", "radio", "--processes", "t-*", "--rate", rate)
	c, err := sdk.Dial(s.Addresses(), sdk.WithCredentials(filepath.Join(s.keys, "radio")))
	must(s.t, err)
	for i := range size {
		p, err := c.Process(fmt.Sprint("t-", i))
		must(s.t, err)
		s.t.Cleanup(p.Abandon)
		must(s.t, p.Set(sdk.Int("channel", int64(i))))
		towers = append(towers, p)
	}
	return towers
}

func TestUnderARateEachTowerGetsItsTurn(t *testing.T) {
	t.Parallel()
	towers := startSecured(t, local.Config{Nodes: 1}).fleet("20kB", 100)
	await.Until(t, "their heartbeats have used up the rate", func() bool { return towers[len(towers)-1].Status().Refusals > 0 || towers[0].Status().Seq > 500 })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for i, p := range towers {
		must(t, p.Set(sdk.Int("channel", int64(1000+i))))
	}
	for _, p := range towers {
		if err := p.Flush(ctx); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARateBoundsTheHistoryOfItsToken(t *testing.T) {
	t.Parallel()
	const rate = 30_000
	s := startSecured(t, local.Config{Nodes: 1})
	before, began := s.historyBytes(), time.Now()
	towers := s.fleet(fmt.Sprint(rate), 50)
	await.Until(t, "the towers have sent heartbeats for a while", func() bool { return towers[0].Status().Seq > 200 || time.Since(began) > 5*time.Second })
	// An idle token has saved up a second's worth.
	if grown, allowed := s.historyBytes()-before, rate*(time.Since(began).Seconds()+1); grown > 2*allowed {
		t.Errorf("the history grew by %.0f bytes, where the rate allows %.0f", grown, allowed)
	}
}

func (s secured) historyBytes() (bytes float64) {
	s.t.Helper()
	credentials, err := secure.LoadClient(filepath.Join(s.keys, "read"))
	must(s.t, err)
	request, err := http.NewRequestWithContext(patiently(s.t), http.MethodGet, "https://"+s.Nodes[0].Address+"/metrics", nil)
	must(s.t, err)
	request.Header.Set("Authorization", "Bearer "+credentials.Token)
	response, err := (&http.Transport{TLSClientConfig: credentials.TLS, DisableKeepAlives: true}).RoundTrip(request)
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	found := regexp.MustCompile(`(?m)^skewmon_history_bytes\S* (\S+)$`).FindSubmatch(text)
	if found == nil {
		s.t.Fatal("the node has no skewmon_history_bytes")
	}
	bytes, err = strconv.ParseFloat(string(found[1]), 64)
	must(s.t, err)
	return bytes
}

func TestSendWaitsOutItsTokensRate(t *testing.T) {
	t.Parallel()
	s := startSecured(t, local.Config{Nodes: 1})
	s.as("admin", 0, "token", "add", "radio", "--processes", "t-*", "--rate", "100kB")
	// Requests grow until one takes longer to pay for than the timeout. The whole file needs 15 s.
	trace := writeFile(t, "trace.jsonl", clashes(&tower{name: "t-1"}, &tower{name: "t-2"}, 0, 5000))
	out, err := command(t, s.Cluster, "send", trace, "--timeout", "2s", "--credentials", filepath.Join(s.keys, "radio")).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
