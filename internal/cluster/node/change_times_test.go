package node_test

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// The node that dates the change has a replica of the other shard, which has just lost its leader and does not know it yet.
func TestAShardsTimeIsAfterAllThatItPublishedBehindACutLink(t *testing.T) {
	t.Parallel()
	members, pair := plan(t, 3, 2, forbidding(1)), pairsByShard(t)[1]
	var cut atomic.Bool
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	x, y := members[0], members[1]
	dialUnless(t.Context(), &cut, x, y)
	dialUnless(t.Context(), &cut, y, x)
	startAll(members)
	await.Until(t, "each to lead a shard", func() bool { return x.metric("skewmon_shard_leader") == 1 && y.metric("skewmon_shard_leader") == 1 })
	if x.metric(`skewmon_shard_leader{shard="0"}`) == 0 {
		x, y = y, x
	}
	y.send(tuned(pair, 1, 0))
	cut.Store(true)
	var sending sync.WaitGroup
	sending.Go(func() {
		time.Sleep(100 * time.Millisecond)
		y.send(tuned(pair, 2, 2, 2, 2, 2, 2))
	})
	made := x.putRules(forbidding(2))
	sending.Wait()
	y.expectNothingClearAfter(made, pair)
}

// The other shard comes back after the change has asked for its members, and before shard 0 can date it.
func TestAShardsTimeIsAfterAllThatItPublishedAsBothRestart(t *testing.T) {
	t.Parallel()
	members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
	first, second := holders(members, 0), holders(members, 1)
	second[0].send(tuned(pair, 1, 0))
	stopAll(second)
	stopAll(first[1:])
	var made api.RulesVersion
	var changing sync.WaitGroup
	changing.Go(func() { made = first[0].putRules(forbidding(2)) })
	time.Sleep(100 * time.Millisecond)
	for _, m := range second {
		m.start()
	}
	second[0].send(tuned(pair, 2, 2, 2, 2, 2, 2))
	startAll(first[1:])
	changing.Wait()
	second[0].expectNothingClearAfter(made, pair)
}

// stall stops the disks of some nodes, until the function that it returns is called.
func stall(members []*member) (mend func()) {
	stuck := make(chan struct{})
	mend = sync.OnceFunc(func() { close(stuck) })
	members[0].t.Cleanup(mend)
	for _, m := range members {
		m.onSync(func() { <-stuck })
	}
	return mend
}

func TestAShardJudgesOnWhenShard0IsLostInAChange(t *testing.T) {
	t.Parallel()
	members, pair := plan(t, 6, 2, forbidding(1)), pairsByShard(t)[1]
	for _, m := range members {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	startAll(members)[0].send(tuned(pair, 1, 0))
	first, second := holders(members, 0), holders(members, 1)
	// This waits for the roll call.
	first[0].putRules(forbidding(1))
	mend := stall(first)
	if err := second[0].Call(t.Context(), "PUT", "/v1/rules?from="+api.Time(origin+100e9).String(), []byte(forbidding(2)), new(any)); refusal(t, err).Outcome != api.Unknown {
		t.Fatalf("the change was not begun: %v", err)
	}
	second[0].send(tuned(pair, 2, 2, 0, 1, 0, 0))
	await.Until(t, "the violation", func() bool { return second[0].metric(`skewmon_verdicts_total{certainty="proven"`) > 0 })
	mend()
	first[0].expectViolatedAt(pair, 4)
}

// putRules asks for the change at once. The client's own call would first read the rules, and so wait out a fault.
func (m *member) putRules(source string) (made api.RulesVersion) {
	m.must(func(ctx context.Context) error {
		body, err := m.Open(ctx, "PUT", "/v1/rules", []byte(source))
		if err != nil {
			return err
		}
		defer body.Close()
		return json.NewDecoder(body).Decode(&made)
	})
	return made
}

// expectNothingClearAfter is for shard 1's pair, which has been on the newly forbidden channel from its second event to its sixth.
func (m *member) expectNothingClearAfter(made api.RulesVersion, pair string) {
	m.t.Helper()
	m.send(tuned(pair, 7, 2, 2))
	since := m.timesOf(made)[1]
	spans, _ := m.verdicts(client.Query{Status: "clear"})
	if last := spans[len(spans)-1]; last.To > max(int64(since), origin+2e9) {
		m.t.Errorf("the change applies from %v, but its violation is clear until %v", since, api.Time(last.To))
	}
}

// timesOf returns the two shards' times for the newest version. Those in the answer to the change must be the same.
func (m *member) timesOf(made api.RulesVersion) [2]api.Time {
	m.t.Helper()
	var shown api.Rules
	await.Until(m.t, "both shards' times", func() bool {
		shown, _ = m.Rules(m.t.Context())
		return len(shown.Shards) == 2
	})
	for _, s := range made.Shards {
		if s != shown.Shards[s.Shard] || s.From < made.From {
			m.t.Errorf("the change was answered with %+v, and is shown as %+v", made, shown.RulesVersion)
		}
	}
	return [2]api.Time{shown.Shards[0].From, shown.Shards[1].From}
}
