package node_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// checked runs check on the exported events of the processes a and b.
func (m *member) checked() []verdict.Verdict { return m.checkedOf("a", "b") }

func (m *member) checkedOf(processes ...string) (all []verdict.Verdict) {
	m.t.Helper()
	trace := new(bytes.Buffer)
	for _, process := range processes {
		trace.WriteString(m.events(process))
	}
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

// witnessesOfLateRestarts names the intervals of the violations that the cluster and check report, when the
// members' next runs are saved only after z has gone down beside their last.
func witnessesOfLateRestarts(t *testing.T, members ...string) (live, checked []string) {
	m := startAll(plan(t, 1, 1, "{epsilon: 5ms, rules: [{name: r, over: all, processes: [z, "+strings.Join(members, ", ")+"], when: p.channel == 1}]}"))[0]
	at := func(process string, incarnation, seq, millis int, rest string) string {
		return event(process, seq, 1000*millis, fmt.Sprintf(`"incarnation":%d,%s`, incarnation, rest))
	}
	const on, off = `"state":{"channel":1}`, `"state":{"channel":0}`
	var last, next string
	for _, process := range members {
		last += at(process, 1, 1, 0, on) + at(process, 1, 2, 100, `"last":true`)
		next += at(process, 2, 1, 101, on) + at(process, 2, 2, 200, off)
	}
	m.send(last + at("z", 1, 1, 0, off) + at("z", 1, 2, 103, on) + at("z", 1, 3, 200, off))
	m.verdicts(client.Query{})
	m.send(next)
	violations, _ := m.verdicts(client.Query{Status: "violated"})
	return witnesses(violations), witnesses(withStatus(verdict.Violated, m.checkedOf(append(members, "z")...)))
}

func witnesses(violations []verdict.Verdict) (names []string) {
	for _, v := range violations {
		name := fmt.Sprint(v.Proven)
		for _, i := range v.Intervals {
			name += fmt.Sprint(i.Stream, i.Seq)
		}
		names = append(names, name)
	}
	return names
}

func TestCheckCitesTheWitnessThatTheClusterProved(t *testing.T) {
	t.Parallel()
	// The cluster has judged the end of a's first run by then. Both witnesses begin at one moment, for which check needs only the proven one.
	if live, checked := witnessesOfLateRestarts(t, "a"); len(live) != 2 || !slices.Equal(live[1:], checked) {
		t.Errorf("the cluster has the witnesses %q, and check %q", live, checked)
	}
}

// The cluster cannot wait for runs that may never come, so it also cites the earlier ones.
func TestAfterManyRestartsCheckCitesSomeOfTheClustersWitnesses(t *testing.T) {
	t.Parallel()
	live, checked := witnessesOfLateRestarts(t, "a", "b", "c", "d")
	if len(checked) == 0 || slices.ContainsFunc(checked, func(witness string) bool { return !slices.Contains(live, witness) }) {
		t.Errorf("the cluster has the witnesses %q, and check %q", live, checked)
	}
}
