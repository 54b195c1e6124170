package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// restoreAround stops the cluster, and puts one shard's nodes back to what they held before the changes.
func restoreAround(members, older []*member, changes func()) {
	backups := map[*member]*vfs.Mem{}
	for _, m := range older {
		backups[m] = m.disk().Crash()
	}
	changes()
	stopAll(members)
	for m, backup := range backups {
		m.config.FS = backup
	}
}

func TestAChangeAfterARestoreOutranksTheRulesInEveryArchive(t *testing.T) {
	t.Parallel()
	members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
	older, newer := holders(members, 0), holders(members, 1)
	m := older[0]
	m.send(tuned(pair, 1, 0, 0))
	restoreAround(members, older, func() { m.changeRules(forbidding(2), 0) })
	startAll(older)
	var refused error
	await.Until(t, "an answer from shard 0", func() bool {
		refused = m.Call(t.Context(), "PUT", "/v1/rules?without_shard=1", []byte(forbidding(3)), new(any))
		return refused == nil || strings.Contains(refused.Error(), "shard 1 may have newer rules")
	})
	if startAll(newer); refused != nil {
		m.changeRules(forbidding(3), 0)
	}
	m.send(tuned(pair, 3, 0, 2, 0, 3, 0, 0))
	m.expectViolatedAt(pair, 6)
}

func TestRulesChangeWithoutAShardAfterShard0RestartsInTurn(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, forbidding(1)))
	control, away := holders(members, 0), holders(members, 1)
	stopAll(away)
	for one := range slices.Chunk(control, 1) {
		stopAll(one)
		startAll(one)
	}
	if made := control[0].changeRules(forbidding(2), 0, 1); made.Version != 2 || !slices.Equal(made.Unreached, []int{1}) {
		t.Errorf("got %+v", made)
	}
}

// delayRoll holds up calls from some nodes to others, until awaitReady finds a node that waits for the roll.
func delayRoll(callers, called []*member) (awaitReady func(*member)) {
	var shut []func()
	for _, from := range callers {
		for _, to := range called {
			shut = append(shut, dialLater(from.t.Context(), new(atomic.Bool), from, to))
		}
	}
	return func(m *member) {
		await.Until(m.t, m.config.Address+" to be ready", func() bool {
			err := m.Ready(m.t.Context())
			if err != nil && strings.Contains(err.Error(), "newer rules and members") {
				for _, open := range shut {
					open()
				}
				shut = nil
			}
			return err == nil
		})
	}
}

func TestAShardThatStartsAfterShard0IsNotReadyUntilItIsHeard(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, forbidding(1)))
	control, late := holders(members, 0), holders(members, 1)
	stopAll(members)
	awaitReady := delayRoll(control, late)
	startAll(control)
	for _, m := range late {
		m.start()
	}
	for _, m := range late {
		awaitReady(m)
	}
	stopAll(late)
	control[0].changeRules(forbidding(2), 0, 1)
}

func TestTrustedDisksChangeTheRulesWithoutAShardThatIsLostForGood(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, forbidding(1)))
	control := holders(members, 0)
	stopAll(members)
	if made := startTrusting(control)[0].changeRules(forbidding(2), 0, 1); made.Version != 1002 || !slices.Equal(made.Unreached, []int{1}) {
		t.Errorf("got %+v", made)
	}
}

func TestAShardThatWasTakenForLostTakesTheRulesThatChangedWithoutIt(t *testing.T) {
	t.Parallel()
	for _, archived := range []int{1, 2} {
		t.Run(fmt.Sprint(archived, " changes in its archives"), func(t *testing.T) {
			t.Parallel()
			members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
			older, newer := holders(members, 0), holders(members, 1)
			m := older[0]
			m.send(tuned(pair, 1, 0, 0))
			restoreAround(members, older, func() {
				for range archived {
					m.changeRules(forbidding(2), 0)
				}
			})
			startTrusting(older)[0].changeRules(forbidding(3), earliestDate, 1)
			startAll(newer)
			m.send(tuned(pair, 3, 0, 2, 0, 3, 0, 0))
			m.expectViolatedAt(pair, 6)
		})
	}
}

func TestNoArchiveUndoesAChangeOfMembersAfterARestore(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, forbidding(1)))
	older, newer, archived := holders(members, 0), holders(members, 1), newcomers(t, members, 1)[0]
	m := older[0]
	restoreAround(append(members, archived), older, func() {
		m.change(node.Change{Add: archived.config.Address})
		for _, each := range newer {
			await.Until(t, "the new roster", func() bool { return strings.Contains(each.log.String(), "nodes=7") })
		}
	})
	added := newcomers(t, startAll(older), 1)[0].config.Address
	var refused error
	await.Until(t, "an answer from shard 0", func() bool {
		refused = m.Call(t.Context(), "POST", node.ClusterPath, fmt.Appendf(nil, `{"add":%q}`, added), new(any))
		return refused == nil || strings.Contains(refused.Error(), "shard 1 may have newer")
	})
	if startAll(newer); refused != nil {
		m.change(node.Change{Add: added})
	}
	if roster := m.roster(); roster.ID(added) != 8 {
		t.Errorf("an archive has another member 7, and the members are %v", roster.Members)
	}
}

// Until that date, a shard that came back with newer rules would judge by them, and the others by theirs.
func TestTrustedDisksPostponeNoChangeOfRulesWithoutAShard(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, forbidding(1)))
	control := holders(members, 0)
	stopAll(members)
	m := startTrusting(control)[0]
	err := m.settle(func(ctx context.Context) error {
		_, err := m.ApplyRules(ctx, []byte(forbidding(2)), api.Time(time.Now().Add(time.Hour).UnixNano()), 0, 1)
		return err
	})
	if e := refusal(t, err); !strings.Contains(e.Message, "cannot be postponed") {
		t.Errorf("got %v", e)
	}
}
