package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/sdk"
)

func (m *member) roster() (roster placement.Roster) {
	m.t.Helper()
	m.must(func(ctx context.Context) error { return m.Call(ctx, http.MethodGet, node.ClusterPath, nil, &roster) })
	return roster
}

// change returns once the shards have moved.
func (m *member) change(change node.Change) {
	m.t.Helper()
	body, _ := json.Marshal(change)
	m.must(func(ctx context.Context) error {
		return m.Call(ctx, http.MethodPost, node.ClusterPath, body, new(placement.Roster))
	})
	await.Until(m.t, "the shards to move", func() bool { return new(m.roster()).Moving() == 0 })
}

func holders(members []*member, shard int) (list []*member) {
	roster := members[0].roster()
	for _, address := range roster.Addresses(roster.Shards[shard].Holders) {
		list = append(list, members[slices.Index(addresses(members), address)])
	}
	return list
}

// towers change channel through the SDK until stop is called, which returns how
// many changes each made.
func towers(t *testing.T, addresses []string, count int) (stop func() []int) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	changes := make([]int, count)
	var running sync.WaitGroup
	for i := range count {
		tower, err := sdk.Connect(addresses, fmt.Sprint("t", i), sdk.WithIncarnation(1))
		if err != nil {
			t.Fatal(err)
		}
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if err := tower.Set(sdk.Int("channel", int64(changes[i]%3))); err != nil {
					t.Error(err)
				}
				changes[i]++
			}
			saving, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			if err := tower.Flush(saving); err != nil {
				t.Error(err)
			}
			_ = tower.Close()
		})
	}
	t.Cleanup(running.Wait)
	return func() []int {
		cancel()
		running.Wait()
		return changes
	}
}

// follow gathers violations as they come, until the test ends.
func follow(t *testing.T, addresses []string, q client.Query) (sofar func() []verdict.Verdict) {
	t.Helper()
	var (
		mu      sync.Mutex
		seen    []verdict.Verdict
		running sync.WaitGroup
	)
	q.Follow, q.Status = true, "violated"
	running.Go(func() {
		err := client.New(addresses, secure.Client{}).Verdicts(t.Context(), q, func(line []byte) error {
			v, _, err := jsonl.ParseVerdict(line)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				seen = append(seen, *v)
			}
			return err
		})
		if t.Context().Err() == nil {
			t.Errorf("the follower ended: %v", err)
		}
	})
	t.Cleanup(running.Wait)
	return func() []verdict.Verdict {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(seen)
	}
}

// wantEachOnce checks that the towers' changes are saved, and that the follower saw
// every violation, each once.
func wantEachOnce(t *testing.T, members []*member, made []int, followed func() []verdict.Verdict) {
	t.Helper()
	for i, changes := range made {
		if saved := strings.Count(members[i%len(members)].events(fmt.Sprint("t", i)), `"state"`); saved != changes {
			t.Errorf("tower %d made %d changes, and %d are saved", i, changes, saved)
		}
	}
	decided, _ := members[len(members)-1].verdicts(client.Query{Status: "violated"})
	await.Until(t, "the follower", func() bool { return len(followed()) >= len(decided) })
	if got, want := violations(followed()), violations(decided); !slices.Equal(got, want) || len(slices.Compact(got)) != len(want) {
		t.Errorf("followed %d violations of %d", len(got), len(want))
	}
}

func TestNothingIsLostOrRepeatedWhileEveryNodeIsExchanged(t *testing.T) {
	const count = 8
	first := startAll(plan(t, 3, 3, ring(count)))
	var later []*member
	for range 3 {
		m := newMember(t, node.Config{})
		m.config.Peers = append(addresses(first), m.config.Address)
		m.start()
		m.awaitReason("not a member")
		later = append(later, m)
	}
	stop, followed := towers(t, addresses(first), count), follow(t, addresses(slices.Concat(first, later)), client.Query{})
	await.Until(t, "a violation", func() bool { return len(followed()) > 0 })

	first[1].change(node.Change{Add: later[0].config.Address})
	first[1].change(node.Change{Drain: first[0].config.Address})
	first[1].stop()
	later[0].change(node.Change{Add: later[1].config.Address, Drain: first[1].config.Address})
	later[0].change(node.Change{Add: later[2].config.Address, Drain: first[2].config.Address})
	first[2].awaitReason("not a member")

	wantEachOnce(t, later, stop(), followed)
	if roster := later[1].roster(); len(roster.Members) != 3 {
		t.Errorf("the roster is %+v", roster)
	}
}

func TestAShardWithoutQuorumDelaysOnlyWhatNeedsIt(t *testing.T) {
	t.Parallel()
	const source = "epsilon: 5ms\ntopology: [[a, b], [c, d]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
	members := startAll(plan(t, 6, 2, source))
	homes := placement.NewPlan(parseRules(t, source), 2)
	lost, kept := holders(members, homes.Home("a")), holders(members, homes.Home("c"))
	lost[2].send(lines("a", 1, 3))
	lost[0].stop()
	lost[1].stop()
	followed := follow(t, addresses(kept[:1]), client.Query{})
	kept[1].send(lines("c", 1, 3) + lines("d", 1, 3))
	await.Until(t, "the other shard's violations", func() bool { return len(followed()) > 0 })
	if err := kept[0].Call(t.Context(), http.MethodPost, "/v1/events", []byte(lines("b", 1, 3)), new(any)); !refusal(t, err).Code.Temporary() {
		t.Errorf("saving without a quorum gave %v", err)
	}

	startAll(lost[:2])
	kept[0].send(lines("b", 1, 3))
	await.Until(t, "the delayed violations", func() bool {
		return slices.ContainsFunc(followed(), func(v verdict.Verdict) bool { return slices.Contains(v.Processes, "a") })
	})
}

func TestBusyShardsMoveApartByThemselves(t *testing.T) {
	const count = 8
	source := ring(count)
	members := plan(t, 6, 4, source)
	for _, m := range members {
		m.config.Rebalance = 300 * time.Millisecond
	}
	startAll(members)
	// No rule names these two, so their events cost little.
	homes, busy := placement.NewPlan(parseRules(t, source), 4), map[int]string{}
	for i := 0; len(busy) < 4; i++ {
		busy[homes.Home(fmt.Sprint("p", i))] = fmt.Sprint("p", i)
	}
	shared := func() int {
		seats := members[0].roster().Shards
		return len(slices.DeleteFunc(seats[0].All(), func(id uint64) bool { return !slices.Contains(seats[2].All(), id) }))
	}
	if shared() != placement.Replicas {
		t.Fatal("the busy shards are apart from the start")
	}
	stop, followed, sent := towers(t, addresses(members), count), follow(t, addresses(members), client.Query{}), 0
	await.Until(t, "a violation", func() bool { return len(followed()) > 0 })
	await.Until(t, "shards 0 and 2 to part", func() bool {
		members[1].send(lines(busy[0], sent+1, sent+300) + lines(busy[2], sent+1, sent+300))
		sent += 300
		return shared() == 0 && new(members[0].roster()).Moving() == 0
	})
	for _, shard := range []int{0, 2} {
		if saved := strings.Count(members[5].events(busy[shard]), "\n"); saved != sent {
			t.Errorf("%d of %d events are saved in shard %d", saved, sent, shard)
		}
	}
	wantEachOnce(t, members, stop(), followed)
}

func TestALoneNodeGrowsIntoAClusterThatOutlivesIt(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 1, 2, ring(4)))
	members[0].send(lines("t0", 1, 5) + lines("t2", 1, 5))
	for _, m := range newcomers(t, members, 2) {
		members[0].change(node.Change{Add: m.config.Address})
		members = append(members, m)
	}
	members[0].stop()
	members[1].send(lines("t0", 6, 8) + lines("t2", 6, 8))
	if saved := strings.Count(members[2].events("t0")+members[2].events("t2"), "\n"); saved != 16 {
		t.Errorf("%d events are saved", saved)
	}
}

func TestEventsThatExpireBeforeTheyAreCopiedAreNeverClear(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a disk budget, which is slow under the race detector")
	}
	t.Parallel()
	const source = "epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
	layout := placement.NewLayout(placement.NewPlan(parseRules(t, source), 2), parseRules(t, source))
	owner, copied, own := layout.Owner("shared", []string{"a", "b"}), "a", "b"
	if layout.Home(copied) == owner {
		copied, own = own, copied
	}
	members := plan(t, 6, 2, source)
	seats := placement.Found(1, slices.Sorted(slices.Values(addresses(members))), 2)
	for _, m := range members {
		if slices.Contains(seats.Shards[1-owner].Holders, seats.ID(m.config.Address)) {
			m.config.Retain, m.config.DiskLimit = 200*time.Millisecond, 1<<20
		}
	}
	deciders, savers := holders(startAll(members), owner), holders(members, 1-owner)
	savers[0].send(lines(copied, 1, 3) + lines(own, 1, 3))
	deciders[0].verdicts(client.Query{})
	for _, m := range deciders {
		m.stop()
	}
	savers[0].send(lines(copied, 4, 3000))
	// What has yet to be copied expires only for want of room.
	flood, seq := "flood", 1
	for layout.Home(flood) == owner {
		flood += "1"
	}
	await.Until(t, "events to expire", func() bool {
		savers[0].send(lines(flood, seq, seq+1999))
		seq += 2000
		return !slices.ContainsFunc(savers, func(m *member) bool {
			err := m.Call(t.Context(), http.MethodGet, "/v1/events?incarnation=1&seq=1500&process="+copied, nil, new(any))
			refusal, ok := errors.AsType[*api.Error](err)
			return !ok || refusal.Code != api.CodeExpired
		})
	})
	startAll(deciders)
	savers[0].send(lines(copied, 3001, 3005) + lines(own, 4, 3005))

	verdicts, _ := deciders[0].verdicts(client.Query{Status: "all"})
	const lost = origin + 1500e9
	covering := slices.DeleteFunc(slices.Clone(verdicts), func(v verdict.Verdict) bool { return lost < v.From || v.To <= lost })
	if len(covering) != 1 || covering[0].Reason != verdict.Gap {
		t.Errorf("the lost time is covered by %+v", covering)
	}
	if !slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated && v.From > origin+3001e9 }) {
		t.Error("no violation was found after the hole")
	}
}
