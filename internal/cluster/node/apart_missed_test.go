package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node"
)

// withOneToMute plans three founders and some newcomers. muted silences the last founder's links.
func withOneToMute(t *testing.T, added int) (first, later []*member, muted *atomic.Bool) {
	t.Helper()
	first, muted = plan(t, 3, 1, ring(8)), new(atomic.Bool)
	for range added {
		m := newMember(t, node.Config{})
		m.config.Peers = append(addresses(first), m.config.Address)
		later = append(later, m)
	}
	for _, m := range slices.Concat(first[:2], later) {
		dialUnless(t.Context(), muted, m, first[2])
		dialUnless(t.Context(), muted, first[2], m)
	}
	return first, later, muted
}

// succeed has each newcomer replace a founder, which is then stopped.
func succeed(first, later []*member) {
	for i, m := range later {
		m.start()
		m.change(node.Change{Add: m.config.Address, Drain: first[i].config.Address})
		first[i].stop()
	}
}

// It has not restarted, so it is no backup. The replaced node is gone, and the third has crashed.
func TestANodeThatWasCutOffDuringAReplacementFormsAQuorumWithTheNewcomer(t *testing.T) {
	t.Parallel()
	first, later, muted := withOneToMute(t, 1)
	first[2].wantsHoldings(8, startAll(first)[0].fill(8, 1, 2))
	muted.Store(true)
	succeed(first, later)
	first[1].stop()
	muted.Store(false)
	first[2].wantsHoldings(8, later[0].fill(8, 3, 4))
}

// Its disk holds the change up until both fellows have been replaced, so it seems to have saved that since.
func TestANodeThatThawsToAChangeOfRulesRejoinsThoughItsFellowsWereReplaced(t *testing.T) {
	t.Parallel()
	first, later, muted := withOneToMute(t, 2)
	away := first[2]
	var frozen atomic.Bool
	away.config.FS = &slowDisk{FS: away.config.FS}
	away.onSync(func() {
		for frozen.Load() && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	})
	startAll(first)
	frozen.Store(true)
	first[0].changeRules(ring(9), 0)
	time.Sleep(200 * time.Millisecond) // Word of the commit reaches it.
	muted.Store(true)
	succeed(first, later)
	frozen.Store(false)
	away.awaitLog("msg=rules version=2")
	time.Sleep(200 * time.Millisecond)
	muted.Store(false)
	away.wantsHoldings(8, later[0].fill(8, 1, 2))
	away.awaitReady()
}

// The last change of members found both it and its dead fellow away, so the roster lists the runs of neither.
func TestTrustingANodeThatMissedAReplacementGivesItsShardAQuorum(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 6, 2, ring(8)))
	m, far, later := holders(members, 0)[0], holders(members, 1), newcomers(t, members, 2)
	m.fill(8, 1, 2)
	far[2].stop()
	m.change(node.Change{Add: later[0].config.Address, Drain: far[0].config.Address})
	stopAll(far[:2])
	replace := fmt.Appendf(nil, `{"add":%q,"drain":%q}`, later[1].config.Address, far[1].config.Address)
	m.must(func(ctx context.Context) error { return m.Call(ctx, "POST", node.ClusterPath, replace, new(any)) })
	startTrusting(far[2:])[0].wantsHoldings(8, m.fill(8, 3, 4))
}

// It was down while the cluster grew. A fellow that then left its shards died before the next change of members.
func TestANodeThatMissedAMoveRejoinsThoughAFormerFellowIsDead(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 4, 3, ring(8)))
	slices.SortFunc(first, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	dead, m, away, later := first[0], first[1], first[3], newcomers(t, first, 6)
	saved := m.fill(8, 1, 2)
	away.wantsHoldings(8, saved)
	away.stop()
	m.change(node.Change{Add: strings.Join(addresses(later[:5]), ",")})
	dead.stop()
	m.beginAdding(later[5:])
	startAll(first[3:])[0].wantsHoldings(8, saved)
}
