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
func TestAChangeIsDatedAfterAllThatAShardPublishedBehindACutLink(t *testing.T) {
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
func TestAChangeIsDatedAfterAllThatAShardPublishedAsBothRestart(t *testing.T) {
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

// heldWithoutShard0 leaves shard 1 held for a change from forbidding(1), and shard 0 stopped. Shard 1 has then been sent
// a pair's events, of which the second is on channel 2 and the fourth on channel 1.
func heldWithoutShard0(t *testing.T, change string) (first, second []*member, pair string) {
	t.Helper()
	members, pair := plan(t, 6, 2, forbidding(1)), pairsByShard(t)[1]
	for _, m := range members {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	startAll(members)[0].send(tuned(pair, 1, 0))
	first, second = holders(members, 0), holders(members, 1)
	// This waits for the roll call.
	first[0].putRules(forbidding(1))
	// The hold is committed only once shard 0 has given up on it, and has gone.
	mend := stall(second)
	if err := first[0].Call(t.Context(), "PUT", "/v1/rules", []byte(change), new(any)); refusal(t, err).Outcome != api.Unknown {
		t.Fatalf("the change was not begun: %v", err)
	}
	stopAll(first)
	mend()
	second[0].send(tuned(pair, 2, 2, 0, 1, 0, 0))
	await.Until(t, "the shard to ask in vain", func() bool {
		return slices.ContainsFunc(second, func(m *member) bool { return strings.Contains(m.log.String(), "not judged until shard 0") })
	})
	return first, second, pair
}

func TestAHeldShardWaitsUntilShard0SaysThatTheChangeHasFailed(t *testing.T) {
	t.Parallel()
	first, _, pair := heldWithoutShard0(t, forbidding(2))
	startAll(first)
	await.Until(t, "a violation", func() bool { found, _ := first[0].verdicts(client.Query{Status: "violated"}); return len(found) > 0 })
	first[0].expectViolatedAt(pair, 4)
}

func TestAHeldShardJudgesTheRulesThatDoNotChange(t *testing.T) {
	t.Parallel()
	_, second, _ := heldWithoutShard0(t, strings.Replace(forbidding(1), "rules: [", "rules: [{name: added, over: neighbours, when: a.channel == 9}, ", 1))
	await.Until(t, "the violation", func() bool { return second[0].metric(`skewmon_verdicts_total{certainty="proven"`) > 0 })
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

// expectNothingClearAfter is for a pair that has been on the newly forbidden channel from its second event to its sixth.
func (m *member) expectNothingClearAfter(made api.RulesVersion, pair string) {
	m.t.Helper()
	m.send(tuned(pair, 7, 2, 2))
	spans, _ := m.verdicts(client.Query{Status: "clear"})
	if last := spans[len(spans)-1]; last.To > max(int64(made.From), origin+2e9) {
		m.t.Errorf("the change applies from %v, but its violation is clear until %v", made.From, api.Time(last.To))
	}
}
