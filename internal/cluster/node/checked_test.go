package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/judge/check"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// checked runs check on the exported events of the processes a and b.
func (m *member) checked() (all []verdict.Verdict) {
	m.t.Helper()
	trace := strings.NewReader(m.events("a") + m.events("b"))
	if _, err := check.Run(m.t.Context(), m.config.Rules, trace, func(v *verdict.Verdict) { all = append(all, *v) }); err != nil {
		m.t.Fatal(err)
	}
	return all
}

func withStatus(status verdict.Status, verdicts []verdict.Verdict) []verdict.Verdict {
	return slices.DeleteFunc(verdicts, func(v verdict.Verdict) bool { return v.Status != status })
}

func TestCheckDoubtsTheTimeOfASecondHolder(t *testing.T) {
	t.Parallel()
	m, old := startAll(plan(t, 1, 1, oneEdge))[0], plainSender{"a", 1, 0, 1}
	m.send(old.next())
	goOn := takeOver(m, 2)
	var doubted []verdict.Verdict
	await.Until(t, "a gap", func() bool {
		m.mustRefuse(old.next())
		doubted = slices.DeleteFunc(goOn(), func(v verdict.Verdict) bool { return !strings.Contains(v.Message, "two live processes") })
		return len(doubted) > 0
	})
	for _, v := range withStatus(verdict.Clear, m.checked()) {
		if v.From < doubted[0].To && doubted[0].From < v.To {
			t.Errorf("it calls that time clear: %+v", v)
		}
	}
}

func TestCheckGoesOnWithoutARetiredMember(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, "{epsilon: 5ms, rules: [{name: r, over: all, processes: ['?'], size: 1, when: p.channel == 500}]}"))[0]
	m.send(lines("a", 1, 2) + lines("b", 1, 2))
	m.must(func(ctx context.Context) error {
		body, err := m.Open(ctx, "POST", node.RetirePath, []byte(`{"process":"a"}`))
		if err == nil {
			err = body.Close()
		}
		return err
	})
	m.send(lines("b", 3, 502))
	if live, _ := m.verdicts(client.Query{Status: "violated"}); len(live) != 1 {
		t.Fatalf("the cluster found %+v", live)
	}
	if len(withStatus(verdict.Violated, m.checked())) == 0 {
		t.Error("it misses the violation of the member that is left")
	}
}

func TestCheckCitesTheWitnessesThatTheClusterDid(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "check-differs")
	m := startAll(plan(t, 1, 1, "{epsilon: 5ms, rules: [{name: r, over: all, processes: [a, b], when: p.channel == 1}]}"))[0]
	at := func(process string, incarnation, seq, millis int, rest string) string {
		return event(process, seq, 1000*millis, fmt.Sprintf(`"incarnation":%d,%s`, incarnation, rest))
	}
	const on, off = `"state":{"channel":1}`, `"state":{"channel":0}`
	m.send(at("a", 1, 1, 0, on) + at("a", 1, 2, 100, `"last":true`) + at("b", 1, 1, 0, off) + at("b", 1, 2, 103, on) + at("b", 1, 3, 200, off))
	m.verdicts(client.Query{})
	m.send(at("a", 2, 1, 101, on) + at("a", 2, 2, 200, off))
	live, _ := m.verdicts(client.Query{Status: "violated"})
	if checked := withStatus(verdict.Violated, m.checked()); len(checked) == 1 && len(live) == 2 {
		bug.Shows("it omits the witness with the earlier run")
	}
}
