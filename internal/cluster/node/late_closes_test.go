package node_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/explain"
)

// lateCloses has members that close at second 3, with last frames that look like a freeze of some length. Only t0 stays.
func lateCloses(members int, freeze time.Duration) string {
	var b strings.Builder
	write := func(member, seq int, lo int64, rest string) {
		fmt.Fprintf(&b, `{"process":"t%d","seq":%d,"time":%d,"measured":{"wall":0,"acked":%d,"bounds":[{"ref":7,"lo":%d,"hi":100000}]}%s}`+"\n",
			member, seq, second(seq), seq-1, lo, rest)
	}
	for i := range members {
		write(i, 1, -1e5, fmt.Sprintf(`,"state":{"channel":%d}`, i))
		write(i, 2, -1e5, "")
	}
	for i := 1; i < members; i++ {
		write(i, 3, -int64(freeze), `,"last":true`)
	}
	write(0, 3, -1e5, "")
	write(0, 4, -1e5, "")
	return b.String()
}

func TestEveryReaderLearnsOfTheMembersThatLeftInDoubt(t *testing.T) {
	t.Parallel()
	const members, source = 300, "epsilon: 5ms\nrules: [{name: shared, over: pairs, processes: [t*], when: a.channel == b.channel}]"
	doubted := func(verdicts []verdict.Verdict) int {
		names := map[string]bool{}
		for _, v := range verdicts {
			if v.Reason == verdict.Skew && v.To >= second(3) {
				for _, name := range v.Processes {
					names[name] = true
				}
			}
		}
		delete(names, "t0")
		return len(names)
	}
	m := startAll(plan(t, 1, 1, source))[0]
	// The bounds of a shorter one exclude every match, and leave no doubt.
	trace := lateCloses(members, 900*time.Millisecond)
	// A node may save a trace in parts, each with all events of some members. Those that close before
	// the rest have joined are a small group, whose doubts are its pairs'. So all join first.
	lines := slices.Collect(strings.Lines(trace))
	m.send(strings.Join(lines[:2*members], ""))
	m.send(strings.Join(lines[2*members:], ""))
	for _, processes := range [][]string{nil, {"t0"}} {
		var got, checked []verdict.Verdict
		await.Until(t, "each doubt", func() bool {
			got, _ = m.verdicts(client.Query{Processes: processes})
			return doubted(got) == members-1
		})
		filter := api.Filter{Processes: processes}.WithoutClear()
		_, err := check.RunShowing(t.Context(), parseRules(t, source), strings.NewReader(trace), filter.Accepts, func(v *verdict.Verdict) {
			if filter.Accepts(v) {
				checked = append(checked, *v)
			}
		})
		if err != nil || doubted(checked) != members-1 || len(got) > 40*members {
			t.Errorf("of %v, a node gives %d verdicts, and a check %d on %d members: %v", processes, len(got), len(checked), doubted(checked), err)
		}
	}
	all, cursors := m.verdicts(client.Query{})
	own := slices.IndexFunc(all, func(v verdict.Verdict) bool { return verdict.IsMember(v.Rule, v.Processes) })
	var e explain.Explanation
	m.read("/v1/explain?cursor="+url.QueryEscape(cursors[own]), &e)
	if !strings.Contains(e.Why, "as it would after a freeze") || len(e.Lanes) != 1 {
		t.Errorf("it is explained by %q", e.Why)
	}
	totals := decodeAll[struct {
		Processes []string
		Uncertain int64 `json:"uncertain_ns"`
	}](m, m.ask("/v1/report", past.Between(second(1), second(3)), "process", "t0"))
	for _, line := range totals {
		if slices.Equal(line.Processes, all[own].Processes) && line.Uncertain == 1e9 {
			return
		}
	}
	t.Errorf("the report on t0 lacks the doubt of %v", all[own].Processes)
}
