package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/alert"
)

// padded is line with a large state, which soon fills a disk budget.
func padded(process string, seq, channel int) string {
	return strings.Replace(line(process, seq, channel), `"state":{`, fmt.Sprintf(`"state":{"pad":"%d%s",`, seq, strings.Repeat("x", 12_000)), 1)
}

// aWeekLater moves the line of a seq past all that a test sends.
func aWeekLater(line string, seq int) string {
	at := origin + int64(seq)*1e9
	return strings.Replace(line, fmt.Sprint(at), fmt.Sprint(at+int64(7*24*time.Hour)), 1)
}

// crowdOut keeps an edge busy and clear until its violation at a seq has expired, and returns its next seq.
// It first has the other edge run far ahead, since every shard would keep its history for that one's undecided time.
func (m *member) crowdOut(edge string, violation, seq int) int {
	m.t.Helper()
	other := map[string]string{"0": "1", "1": "0"}[edge]
	next := strings.Count(m.events("a"+other), "\n") + 1
	m.send(aWeekLater(line("a"+other, next, -1), next) + aWeekLater(line("b"+other, next, -2), next))
	await.Until(m.t, "a violation to expire", func() bool {
		var body strings.Builder
		for range 40 {
			body.WriteString(padded("a"+edge, seq, -1) + padded("b"+edge, seq, -2))
			seq++
		}
		m.send(body.String())
		kept, err := m.violationsOf(edge)
		return err == nil && !slices.Contains(kept, violation)
	})
	return seq
}

// violationsOf lists the seconds at which the edge's kept violations began.
func (m *member) violationsOf(edge string) (seconds []int, _ error) {
	err := m.Verdicts(m.t.Context(), client.Query{Status: "violated", Processes: []string{"a" + edge}}, func(line []byte) error {
		v, _, err := jsonl.ParseVerdict(line)
		if err == nil {
			seconds = append(seconds, int((v.From-origin)/1e9))
		}
		return err
	})
	return seconds, err
}

// clashOnce puts an edge on one channel at a seq, and on two for the next two.
func clashOnce(edge string, seq int) (text string) {
	for i, channel := range []int{7, 8, 8} {
		text += line("a"+edge, seq+i, channel) + line("b"+edge, seq+i, 14-channel)
	}
	return text
}

func TestASplitLeavesNoHoleInWhatIsKeptAndCountsNothingTwice(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 0, twoEdges))
	m := first[0]
	m.send(clashOnce("0", 1) + clashOnce("1", 1))
	before, _ := m.verdicts(client.Query{Status: "violated"})
	later := newcomers(t, first, 1)
	m.beginAdding(later)
	m.awaitShards(2)
	for _, child := range holders(slices.Concat(first, later), 1) {
		if got := child.metric(`skewmon_verdicts_total{certainty="proven",reason="",rule="shared",shard="1"`); got != 0 || len(before) != 2 {
			t.Errorf("the new shard counts %v of its parent's %d violations", got, len(before))
		}
	}

	m.send(clashOnce("0", 4) + clashOnce("1", 4))
	all, cursors := m.verdicts(client.Query{Status: "violated"})
	moved := all[slices.IndexFunc(cursors, func(c string) bool { return strings.Contains(c, "_") })].Processes[0][1:]
	m.crowdOut(moved, 4, 7)
	await.Until(t, "a whole read", func() bool {
		kept, err := m.violationsOf(moved)
		if len(kept) > 0 {
			t.Fatalf("the violation at 4 s is passed over after those at %v", kept)
		}
		return err == nil
	})
}

func TestAlertsGoOnInEachShardWhenOnesVerdictsHaveExpired(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var heard []string
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message alert.Message
		_ = json.NewDecoder(r.Body).Decode(&message)
		mu.Lock()
		defer mu.Unlock()
		for _, e := range message.Episodes {
			if e.Kind == alert.Violated || e.Kind == alert.Lost {
				heard = append(heard, e.Status+" "+e.Processes[0])
			}
		}
	}))
	t.Cleanup(webhook.Close)
	hears := func(what string) []string {
		t.Helper()
		var sofar []string
		await.Until(t, what, func() bool {
			mu.Lock()
			defer mu.Unlock()
			sofar = slices.Clone(heard)
			return slices.Contains(sofar, what)
		})
		return sofar
	}
	m, quiet, busy := plan(t, 1, 2, twoEdges)[0], edgeIn(t, 0), edgeIn(t, 1)
	restart := func(webhooks ...string) {
		m.stop()
		m.config.Alerts = alert.Config{Webhooks: webhooks, Repeat: time.Hour, WaitFor: time.Hour, UncertainFor: time.Hour}
		startAll([]*member{m})
	}
	restart(webhook.URL)
	m.send(clashOnce(quiet, 1))
	hears("resolved a" + quiet)
	// A message is sent only once the one before has been recorded.
	m.send(clashOnce(busy, 1))
	hears("firing a" + busy)

	restart()
	m.send(clashOnce(busy, 4))
	seq := m.crowdOut(busy, 4, 7)
	mu.Lock()
	heard = nil
	mu.Unlock()
	restart(webhook.URL)
	await.Until(t, "a new violation to alert", func() bool {
		m.send(clashOnce(busy, seq))
		seq += 3
		mu.Lock()
		defer mu.Unlock()
		return slices.Contains(heard, "firing a"+busy)
	})
	hears("firing *")
	if sofar := hears("resolved a" + busy); slices.Contains(sofar, "firing a"+quiet) {
		t.Errorf("an old incident fired again: %q", sofar)
	}
}

// Shard 0 sends the alerts, so none goes out while it is away.
func TestAViolationIsKeptUntilItHasAlerted(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the retention")
	}
	t.Parallel()
	var alerted, lost atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message alert.Message
		_ = json.NewDecoder(r.Body).Decode(&message)
		for _, e := range message.Episodes {
			alerted.CompareAndSwap(false, e.Kind == alert.Violated)
			lost.CompareAndSwap(false, e.Kind == alert.Lost)
		}
	}))
	t.Cleanup(webhook.Close)
	members, edge := plan(t, 6, 2, twoEdges), edgeIn(t, 1)
	for _, m := range members {
		m.config.Retain = briefRetain
		m.config.Alerts = alert.Config{Webhooks: []string{webhook.URL}, Repeat: time.Hour, WaitFor: time.Hour, UncertainFor: time.Hour}
	}
	control, m := holders(startAll(members), 0), holders(members, 1)[0]
	age := func() float64 { return m.metric("skewmon_shard_history_seconds") }
	stopAll(control)
	m.send(clashOnce(edge, 1))
	began := age()
	await.Until(t, "several times the retention", func() bool { return age() > began+5*briefRetain.Seconds() })
	startAll(control)
	await.Until(t, "the alert", alerted.Load)
	await.Until(t, "the violation to expire", func() bool {
		kept, err := m.violationsOf(edge)
		return err == nil && len(kept) == 0
	})
	if lost.Load() {
		t.Error("verdicts are said to have expired unread")
	}
}
