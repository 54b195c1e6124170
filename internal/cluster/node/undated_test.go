package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/clock/refclock"
)

// earliestDate has a change apply to all the time that is yet to be judged.
const earliestDate = 1

// sendLive posts events as a running process does.
func (m *member) sendLive(lines string) {
	m.t.Helper()
	m.must(func(ctx context.Context) error {
		_, err := m.Send(ctx, []byte(lines))
		return err
	})
}

// All senders are cut off after their second event, and deliver the rest once the rules have changed.
func TestAChangeWithNoDateLeavesABacklogItsRules(t *testing.T) {
	t.Parallel()
	for _, pair := range pairsByShard(t) {
		members := plan(t, 1, 2, forbidding(1))
		members[0].config.Clock = &refclock.Source{Offset: time.Until(time.Unix(0, origin+60e9))}
		m := startAll(members)[0]
		m.sendLive(tuned(pair, 1, 0, 0))
		m.verdicts(client.Query{})
		if made := m.changeRules(forbidding(2), 0); made.From < origin+60e9 {
			t.Errorf("it applies from %v before it was asked for", time.Duration(origin+60e9-made.From))
		}
		m.sendLive(tuned(pair, 3, 0, 1, 0, 2, 0, 0))
		m.expectViolatedAt(pair, 4)
	}
}

func TestAChangeWithNoDateAppliesToTheNextHistoryWhereNoSenderIsLive(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 2, forbidding(1)))[0]
	m.changeRules(forbidding(2), 0)
	m.send(tuned("a", 1, 1, 2, 0, 0))
	m.expectViolatedAt("a", 2)
	m.changeRules(forbidding(3), 0)
	m.send(tuned("a", 5, 2, 3, 0, 0))
	m.expectViolatedAt("a", 2, 6)
}

// Nobody can tell whether the senders of the shard that is left out are live.
func TestAChangeWithNoDateLeavesALostShardsBacklogItsRules(t *testing.T) {
	t.Parallel()
	members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
	stays, away := holders(members, 0)[0], holders(members, 1)
	stays.sendLive(tuned(pair, 1, 0, 0))
	stopAll(away)
	stays.changeRules(forbidding(2), 0, 1)
	startAll(away)[0].sendLive(tuned(pair, 3, 0, 1, 0, 2, 0, 0))
	stays.expectViolatedAt(pair, 4)
}
