package node_test

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func (m *member) read(path string, into any) {
	m.t.Helper()
	body, err := m.Open(m.t.Context(), "GET", path, nil)
	if err == nil {
		defer body.Close()
		err = json.NewDecoder(body).Decode(into)
	}
	if err != nil {
		m.t.Fatal(err)
	}
}

func TestPendingRulesAreNotShownAsInForce(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 2, forbidding(1)))[0]
	pending := m.changeRules(strings.NewReplacer("5ms", "900ms", "name: r", "name: next").Replace(forbidding(2)), api.Time(time.Now().Add(time.Hour).UnixNano()))
	var status api.Status
	m.read("/v1/status", &status)
	if status.Rules.Version != 1 || status.Epsilon != api.Duration(5*time.Millisecond) || status.PendingRules == nil || status.PendingRules.Version != pending.Version || status.PendingRules.From != pending.From {
		t.Errorf("the status has epsilon %v, the rules %+v, and pending %+v", status.Epsilon, status.Rules, status.PendingRules)
	}
	m.verdicts(client.Query{Rules: []string{"r"}})
	if made := m.changeRules(forbidding(3), 0); made.Version != 3 {
		t.Errorf("the next change is %+v", made)
	}
}

func TestAVerdictIsExplainedByTheRulesOfItsTime(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 2, forbidding(1)))[0]
	m.send(tuned("a", 1, 0, 1, 0, 0))
	m.verdicts(client.Query{})
	m.changeRules(forbidding(2), 0)
	m.send(tuned("a", 5, 0, 2, 0, 0))
	m.verdicts(client.Query{})
	m.changeRules(forbidding(3), api.Time(time.Now().Add(time.Hour).UnixNano()))
	_, cursors := m.verdicts(client.Query{Status: "violated"})
	if len(cursors) != 2 {
		t.Fatalf("%d violations", len(cursors))
	}
	for i, cursor := range cursors {
		var e struct {
			When       string
			Reproduced bool
		}
		m.read("/v1/explain?cursor="+url.QueryEscape(cursor), &e)
		if e.When != parseRules(t, forbidding(i+1)).Rules[0].When || !e.Reproduced {
			t.Errorf("the violation of version %d is explained by %+v", i+1, e)
		}
	}
}
