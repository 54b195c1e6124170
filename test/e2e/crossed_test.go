package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/alert"
)

const crossedRules = `epsilon: 5ms
rules:
  - {name: pair, over: pairs, processes: [a, b], when: a.channel == b.channel}
  - {name: both, over: all, processes: [a, b], when: p.channel == 7}
  - {name: count, over: all, processes: [a, b], at_least: 2, when: p.channel == 7}
  - {name: broken, over: all, processes: [c], when: p.missing == 7}
`

// crossings has a set its channel again every 2 ms, and b on hearing of that, by a clock that is 3 ms behind.
// So the intervals that seem open together never were.
func crossings(from, to int) string {
	a, b := &tower{name: "a"}, &tower{name: "b"}
	const again = `,"state":{"channel":7},"hlc":[%d,%d]`
	// No HLC is needed before the first stamp.
	events := []string{a.takes(0, 7), b.takes(0, 7), a.beats(8), a.beats(9)}
	for ms := from; ms < to; ms += 2 {
		sent := a.event(ms, fmt.Sprintf(again, at(ms), 0))
		stamp := fmt.Sprintf(`,"received":[{"process":"a","seq":%d,"time":%d,"hlc":[%[2]d,0]}]`, a.seq, at(ms))
		events = append(events, sent, b.event(ms-3, fmt.Sprintf(again, at(ms), 1)+stamp))
	}
	return strings.Join(events, "")
}

func TestChangesThatSeemToCrossBlameNoClock(t *testing.T) {
	t.Parallel()
	in := newInbox(t)
	cluster := localtest.Start(t, local.Config{
		Rules: writeFile(t, "rules.yaml", crossedRules), Args: []string{"--webhook=" + in.url, "--alert-uncertain=1ms"},
	})
	send(t, cluster.Client(), crossings(10, 3000))
	spans := map[string]string{}
	await.Until(t, "each rule has a span", func() bool {
		for _, line := range lines(t, cluster.Client(), client.Query{Status: "uncertain,clear"}) {
			v, cursor := parse(t, line)
			if v.Message != verdict.Crossed {
				t.Fatalf("got %s", line)
			}
			spans[v.Rule] = cursor
		}
		return len(spans) == 3
	})
	for _, cursor := range spans {
		expectText(t, run(t, command(t, cluster, "explain", cursor), 0), "Uncertain: "+verdict.Crossed)
	}
	states := run(t, command(t, cluster, "state", "--at", time.Unix(0, at(1000)).UTC().Format(time.RFC3339Nano)), 0)
	if !strings.Contains(states, "possible") || strings.Contains(states, "skew") {
		t.Errorf("the states are:\n%s", states)
	}
	status := run(t, command(t, cluster, "status"), 0)
	// The pair still waits to see how its last interval ends.
	expectText(t, status, "  both  ", "  count  ")
	if strings.Contains(status, "  skew  ") {
		t.Errorf("the status is:\n%s", status)
	}

	// An alert on the crossings would come no later than one on a doubt that begins after them.
	c := &tower{name: "c"}
	send(t, cluster.Client(), c.takes(0, 7), c.beats(3000))
	receives(t, in, &in.episodes, "the broken rule alerts", func(e alert.Episode) bool { return e.Rule == "broken" })
	in.mu.Lock()
	defer in.mu.Unlock()
	if slices.ContainsFunc(in.episodes, func(e alert.Episode) bool { return e.Reason == "skew" }) {
		t.Errorf("the alerts are %+v", in.episodes)
	}
}
