package node_test

import (
	"context"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/explain"
)

// switching is a process that sends an event in each tenth of a second, and is on in some of them.
type switching struct {
	name, more string
	// first is the tenth of the incarnation's first event.
	incarnation, first int
	on, off            int
}

const exactly = `,"offset":[-100000,100000]`

// events are those of some tenths, from a live sender.
func (s switching) events(from, to int) (lines string) {
	for n := from; n < to; n++ {
		state := ""
		if n == s.first || n == s.on || n == s.off {
			state = fmt.Sprintf(`,"state":{"on":%t}`, s.on <= n && n < s.off)
		}
		lines += fmt.Sprintf(`{"process":%q,"incarnation":%d,"seq":%d,"time":%d,"history":false%s%s}`+"\n", s.name, s.incarnation+1, n-s.first+1, tenth(n), state, s.more)
	}
	return lines
}

// Only b and c are sure to have been on together, for 0.5 s. a has no bounds, so it may have been on at any time.
func TestACountsProofEndsWithItsWitness(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, "epsilon: 5ms\nrules: [{name: two, over: all, processes: [a, b, c], at_least: 2, when: p.on}]"))[0]
	a := switching{name: "a", on: 10, off: 40}
	b := switching{name: "b", on: 10, off: 39, more: exactly}
	c := switching{name: "c", on: 15, off: 20, more: exactly}
	for n := range 100 {
		m.send(a.events(n, n+1) + b.events(n, n+1) + c.events(n, n+1))
	}
	p := past.Between(tenth(5), tenth(60))
	m.awaitDecided(p)
	line := decodeAll[struct {
		Proven int
		Least  time.Duration `json:"violated_least_ns"`
	}](m, m.ask("/v1/report", p))[0]
	if line.Proven != 1 {
		t.Fatalf("the report is %+v", line)
	}
	if line.Least > 500*time.Millisecond {
		t.Errorf("0.5 s are proven, and the report says at least %v", line.Least)
	}
}

// a and b are on from 2 to 14 s, and their edge goes at 8 s. b is sealed at 1 s. It cannot resend that time, and is back at 5 s.
func TestALateViolationEndsWithTheEdgeOfItsPair(t *testing.T) {
	t.Parallel()
	const source = "epsilon: 5ms\nrules: [{name: both, over: neighbours, when: a.on && b.on}]\ntopology:\n  - [a, c]\n  - [b, c]\n"
	m := startAll(plan(t, 1, 1, source+"  - [a, b]\n"))[0]
	a := switching{name: "a", on: 20, off: 140, more: exactly}
	b := switching{name: "b", on: 20, off: 140, more: exactly}
	c := switching{name: "c", more: exactly}
	m.send(a.events(0, 70) + b.events(0, 10) + c.events(0, 70))
	m.must(m.request("POST", node.RetirePath, `{"process":"b"}`))
	m.must(func(ctx context.Context) error {
		_, err := m.ApplyRules(ctx, []byte(source), api.Time(tenth(80)), 0)
		return err
	})
	m.send(a.events(70, 180) + c.events(70, 180))
	b.incarnation, b.first = 1, 5
	m.mustRefuse(b.events(5, 180))
	b.incarnation, b.first = 2, 50
	m.send(b.events(50, 180))
	m.awaitDecided(past.Between(tenth(0), tenth(150)))
	var cursors []string
	await.Until(t, "the late violation", func() bool {
		_, cursors = m.verdicts(client.Query{Status: "violated"})
		return len(cursors) > 0
	})
	var e struct{ Course explain.Course }
	m.read("/v1/explain?cursor="+url.QueryEscape(cursors[0]), &e)
	if lasted := time.Duration(e.Course.Lasted); lasted > 3100*time.Millisecond || lasted < 2900*time.Millisecond {
		t.Errorf("it lasted 3 s: %s", e.Course.Text)
	}
}
