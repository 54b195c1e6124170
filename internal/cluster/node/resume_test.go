package node_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/alert"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/sdk"
)

// scheduleOnAFastClock dates a change to channel 2 on a node that is an hour fast, and restarts it on the right time.
func scheduleOnAFastClock(t *testing.T, ahead time.Duration) *member {
	m := plan(t, 1, 2, forbidding(1))[0]
	m.config.Clock = &refclock.Source{Offset: time.Hour}
	startAll([]*member{m})
	m.changeRules(forbidding(2), api.Time(time.Now().Add(time.Hour+ahead).UnixNano()))
	if ahead < time.Minute {
		await.Until(t, "the date has come", func() bool { return m.status().Rules.Version == 2 })
	}
	m.send(line("bystander", 1, 1))
	m.stop()
	m.config.Clock = nil
	return startAll([]*member{m})[0]
}

func (m *member) status() (status api.Status) {
	m.read("/v1/status", &status)
	return status
}

// expectNewcomersJudgedBy puts a measured pair of each shard on the channel that a version forbids.
func (m *member) expectNewcomersJudgedBy(version int) {
	m.t.Helper()
	for _, name := range []string{"a1", "a2", "b1", "b2"} {
		p, err := sdk.Connect([]string{m.config.Address}, name)
		if err != nil {
			m.t.Fatal(err)
		}
		m.t.Cleanup(p.Abandon)
		if err := errors.Join(p.Set(sdk.Int("channel", int64(version))), p.Flush(m.t.Context())); err != nil {
			m.t.Fatal(err)
		}
	}
	for _, process := range []string{"a1", "b1"} {
		var cursors []string
		await.Until(m.t, "the violation of "+process, func() bool {
			_, cursors = m.verdicts(client.Query{Status: "violated", Processes: []string{process}})
			return len(cursors) > 0
		})
		var e struct{ When string }
		if m.read("/v1/explain?cursor="+url.QueryEscape(cursors[0]), &e); e.When != parseRules(m.t, forbidding(version)).Rules[0].When {
			m.t.Errorf("the violation of %s is explained by %q", process, e.When)
		}
	}
	if status := m.status(); status.Rules.Version != uint64(version) {
		m.t.Errorf("the status has the rules %+v, and pending %+v", status.Rules, status.PendingRules)
	}
}

func TestAChangeStaysInForceWhenTheNodesClocksAreSetBack(t *testing.T) {
	t.Parallel()
	scheduleOnAFastClock(t, 500*time.Millisecond).expectNewcomersJudgedBy(2)
}

func TestASetbackBringsNoPendingChangeForward(t *testing.T) {
	t.Parallel()
	scheduleOnAFastClock(t, 10*time.Minute).expectNewcomersJudgedBy(1)
}

// holder connects a process whose clock is fast by an amount, and puts it on channel 7.
func holder(t *testing.T, members []*member, name string, fast time.Duration) *sdk.Process {
	t.Helper()
	p, err := sdk.Connect(addresses(members), name, sdk.WithClock(func() (int64, int64) {
		wall, mono := sdk.SystemClock()
		return wall + int64(fast), mono
	}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Abandon)
	// The state must have bounds of its own, so it follows an answer.
	if err := errors.Join(p.Set(sdk.String("channel", name)), p.Flush(t.Context()), p.Set(sdk.Int("channel", 7)), p.Flush(t.Context())); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheTimeGoesOnFromWhereItWasWhenAllClocksAreSetBackAndTheNodesRestart(t *testing.T) {
	t.Parallel()
	t.Run("into a state", func(t *testing.T) { restartOnClocksSetBack(t, 0) })
	t.Run("by more than a restart takes", func(t *testing.T) { restartOnClocksSetBack(t, 5*time.Minute) })
}

// restartOnClocksSetBack sets them back to soon after p-1 took the channel, and by extra more.
// So by every clock, p-2 begins to hold it before p-1 has let it go.
func restartOnClocksSetBack(t *testing.T, extra time.Duration) {
	t.Parallel()
	const fast = time.Hour
	members := plan(t, 3, 2, "epsilon: 5ms\nrules:\n  - {name: shared, over: pairs, processes: [p-*], when: a.channel == b.channel}\n")
	for _, m := range members {
		m.config.Clock = &refclock.Source{Offset: fast}
	}
	startAll(members)
	if ahead := members[0].status().TimeAhead; ahead != 0 {
		t.Errorf("at first the time is %v ahead", ahead)
	}
	first, began := holder(t, members, "p-1", fast), time.Now()
	await.Until(t, "a long hold", func() bool { return time.Since(began) > 2*time.Second })
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	closed := time.Now()
	for _, m := range members {
		m.stop()
	}
	back := time.Since(began) - 200*time.Millisecond + extra
	for _, m := range members {
		m.config.Clock = &refclock.Source{Offset: fast - back}
	}
	startAll(members)
	holder(t, members, "p-2", fast-back)
	if arrived := time.Unix(0, members[1].firstArrival("p-2")); arrived.Before(closed.Add(fast - 100*time.Millisecond)) {
		t.Errorf("the time has fallen by %v", closed.Add(fast).Sub(arrived))
	}
	for _, m := range members {
		// The clocks may have made up for the setback while the nodes were down.
		if ahead := m.status().TimeAhead; (ahead <= 0 || m.metric("skewmon_time_ahead_seconds") <= 0) && time.Since(closed) < back-time.Second {
			t.Errorf("%s says that the time is %v ahead", m.config.Address, ahead)
		}
	}
	holder(t, members, "p-3", fast-back)
	var found []verdict.Verdict
	await.Until(t, "the true violation", func() bool {
		found, _ = members[0].verdicts(client.Query{Status: "violated", Processes: []string{"p-3"}})
		return len(found) > 0
	})
	if found, _ = members[0].verdicts(client.Query{Status: "violated", Processes: []string{"p-1"}}); len(found) > 0 {
		t.Errorf("a state from before the restart is reported: %+v", found)
	}
}

// The third release saved no time, so its events must show it.
func TestAnUpgradeOnClocksThatAreSetBackKeepsTheTimeAndAlerts(t *testing.T) {
	t.Parallel()
	var alerted atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message alert.Message
		_ = json.NewDecoder(r.Body).Decode(&message)
		if slices.ContainsFunc(message.Episodes, func(e alert.Episode) bool { return e.Reason == "time-differs" }) {
			alerted.Store(true)
		}
	}))
	t.Cleanup(webhook.Close)
	c := openKilled(t, "third/three-shards")
	for _, m := range c.members {
		m.config.Clock = &refclock.Source{Offset: time.Until(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC))}
		m.config.Alerts = alert.Config{Webhooks: []string{webhook.URL}, Repeat: time.Hour, WaitFor: time.Hour, UncertainFor: time.Hour, TroubleFor: time.Millisecond}
	}
	m := startAll(c.members)[0]
	events := strings.Split(strings.TrimSpace(m.events("t0")), "\n")
	var newest struct{ Time, Arrived time.Time }
	if err := json.Unmarshal([]byte(events[len(events)-1]), &newest); err != nil {
		t.Fatal(err)
	}
	m.send(line("newcomer", 1, 1))
	if arrived := time.Unix(0, m.firstArrival("newcomer")); arrived.Before(newest.Time) && arrived.Before(newest.Arrived) {
		t.Errorf("the time has fallen to %v, from %+v", arrived, newest)
	}
	await.Until(t, "the alert", alerted.Load)
}
