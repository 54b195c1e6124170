package node_test

import (
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/clock/refclock"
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
		m.awaitDateNoted(2)
	}
	m.stop()
	m.config.Clock = nil
	return startAll([]*member{m})[0]
}

func (m *member) awaitDateNoted(shards int) {
	await.Until(m.t, "the date has come", func() bool { return strings.Count(m.log.String(), "has reached the date") >= shards })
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
	var status api.Status
	if m.read("/v1/status", &status); status.Rules.Version != uint64(version) {
		m.t.Errorf("the status has the rules %+v, and pending %+v", status.Rules, status.PendingRules)
	}
}

func TestAChangeStaysInForceWhenTheClustersTimeIsSetBack(t *testing.T) {
	t.Parallel()
	scheduleOnAFastClock(t, 500*time.Millisecond).expectNewcomersJudgedBy(2)
}

func TestASetbackBringsNoPendingChangeForward(t *testing.T) {
	t.Parallel()
	scheduleOnAFastClock(t, 10*time.Minute).expectNewcomersJudgedBy(1)
}
