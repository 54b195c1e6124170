package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// newcomers starts nodes that have yet to be added.
func newcomers(t *testing.T, cluster []*member, count int) (later []*member) {
	t.Helper()
	for range count {
		m := newMember(t, node.Config{})
		m.config.Peers = append(addresses(cluster), m.config.Address)
		m.start()
		later = append(later, m)
	}
	for _, m := range later {
		m.awaitReason("not a member")
	}
	if m := cluster[0]; len(m.config.Peers) == 1 {
		m.stop()
		m.config.Peers = append(addresses(later), m.config.Address)
		startAll(cluster[:1])
	}
	return later
}

// beginAdding returns while the shards are still being split.
func (m *member) beginAdding(later []*member) {
	m.t.Helper()
	body, _ := json.Marshal(node.Change{Add: strings.Join(addresses(later), ",")})
	m.must(func(ctx context.Context) error {
		return m.Call(ctx, http.MethodPost, node.ClusterPath, body, new(placement.Roster))
	})
}

func (m *member) awaitShards(count int) {
	m.t.Helper()
	await.Until(m.t, fmt.Sprint(count, " settled shards"), func() bool {
		roster := m.roster()
		return roster.Moving() == 0 && len(roster.Shards) == count
	})
}

func TestSplitsDoNotChangeTheViolations(t *testing.T) {
	for seed := range *seeds / 3 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			x := execution(seed)
			want := play(t, x, startAll(plan(t, 1, 1, string(x.Rules()))))
			first := startAll(plan(t, 1, 0, string(x.Rules())))
			later, bodies := newcomers(t, first, 6), requests(x, len(x.Events)/40)
			var before []string
			cursor := ""
			for i, body := range bodies {
				if i == 10 {
					verdicts, cursors := first[0].verdicts(client.Query{Status: "all"})
					before, cursor = violations(verdicts), cursors[len(cursors)-1]
					first[0].beginAdding(later)
				}
				if first[0].send(body); i >= 10 && i < 30 && new(first[0].roster()).Moving() > 0 {
					time.Sleep(100 * time.Millisecond)
				}
			}
			first[0].awaitShards(3)
			if got := audit(t, x, later[0]); !slices.Equal(got, want) {
				t.Errorf("got %d violations, and %d on one shard", len(got), len(want))
			}
			rest, _ := later[5].verdicts(client.Query{After: cursor, Status: "violated"})
			if got := slices.Sorted(slices.Values(append(before, violations(rest)...))); !slices.Equal(got, want) {
				t.Errorf("a cursor from before the splits leads to %d violations, not %d", len(got), len(want))
			}
		})
	}
}

func TestAddedNodesGetShardsOfTheirOwnUnderLoad(t *testing.T) {
	t.Parallel()
	const count = 12
	first := startAll(plan(t, 3, 0, ring(count)))
	later := newcomers(t, first, 6)
	stop, followed := towers(t, addresses(first), count), follow(t, addresses(first), client.Query{})
	await.Until(t, "a violation", func() bool { return len(followed()) > 0 })
	first[1].beginAdding(later)
	first[1].awaitShards(3)
	all, seen := slices.Concat(first, later), len(followed())
	await.Until(t, "more violations", func() bool { return len(followed()) > seen+count })
	for _, m := range all {
		if roster := m.roster(); roster.Held(roster.ID(m.config.Address)) != 1 {
			t.Errorf("the shards are %+v", roster.Shards)
		}
	}
	wantEachOnce(t, all, stop(), followed)
}

func TestAShardSplitsWhileOneOfItsNodesIsDown(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped ", wiped), func(t *testing.T) {
			const count = 6
			first := startAll(plan(t, 3, 0, ring(count)))
			later := newcomers(t, first, 1)
			stop, followed := towers(t, addresses(first), count), follow(t, addresses(first), client.Query{})
			await.Until(t, "a violation", func() bool { return len(followed()) > 0 })
			first[2].stop()
			if first[2].config.FS = first[2].config.FS.(*vfs.Mem).Crash(); wiped {
				first[2].config.FS = vfs.NewMem(2)
			}
			first[0].beginAdding(later)
			await.Until(t, "the split", func() bool { return new(first[0].roster()).Born() == 2 })
			made := stop()
			startAll(first[2:])
			first[0].awaitShards(2)
			first[0].stop()
			wantEachOnce(t, slices.Concat(first[1:], later), made, followed)
		})
	}
}

func TestAGivenShardCountIsKept(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 1, 1, ring(4)))
	first[0].beginAdding(newcomers(t, first, 3))
	first[0].awaitShards(1)
}

func TestAClusterOfTheFirstReleaseGrows(t *testing.T) {
	t.Parallel()
	c := openKilled(t, "first/one-shard")
	startAll(c.members)
	added := newMember(t, node.Config{AnyHost: true, DialVia: c.members[0].config.DialVia})
	added.config.Peers = append(addresses(c.members), added.config.Address)
	added.start()
	added.awaitReason("not a member")
	c.members[0].beginAdding([]*member{added})
	c.members[0].awaitShards(2)
	c.members[2] = added
	c.checkKept(false)
	c.checkCarriesOn(false)
}
