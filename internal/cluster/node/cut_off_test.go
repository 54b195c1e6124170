package node_test

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/explain"
)

func TestAChangeIsRefusedWhileAShardCouldGoOnWithoutIt(t *testing.T) {
	t.Parallel()
	members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
	first, second := holders(members, 0), holders(members, 1)
	first[0].send(tuned(pair, 1, 0, 0))
	stopAll(second)
	_, err := first[0].ApplyRules(t.Context(), []byte(forbidding(2)), origin+5e9+5e8, 0)
	if e := refusal(t, err); e.Code != api.CodeNoQuorum || e.Outcome != api.Refused || !strings.Contains(e.Message, "--without-shard 1") {
		t.Fatalf("got %+v", e)
	}
	stopAll(first)
	for _, m := range second {
		m.start()
	}
	second[0].send(tuned(pair, 3, 0, 0, 0, 0, 1, 0, 2, 0, 0))
	startAll(first)
	second[0].expectViolatedAt(pair, 7)
	if inForce, err := second[0].Rules(t.Context()); err != nil || inForce.Version != 1 {
		t.Errorf("the rules are at version %d: %v", inForce.Version, err)
	}
}

func TestARuleThatAMissedChangeAddsIsJudgedFromTheShardsOwnTime(t *testing.T) {
	t.Parallel()
	const when = "a.channel + b.channel == 4"
	members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
	first, second := holders(members, 0), holders(members, 1)
	first[0].send(tuned(pair, 1, 0, 0))
	stopAll(second)
	made := first[0].changeRules(strings.Replace(forbidding(1), "rules: [", "rules: [{name: added, over: neighbours, when: "+when+"}, ", 1), origin+5e9+5e8, 1)
	if !slices.Equal(made.Unreached, []int{1}) {
		t.Errorf("the shards that were not reached are given as %v", made.Unreached)
	}
	stopAll(first)
	for _, m := range second {
		m.start()
	}
	second[0].send(tuned(pair, 3, 0, 2, 0, 0, 2, 0, 0, 0, 0))
	startAll(first)
	times := second[0].timesOf(made)
	if times[0] != made.From || times[1] < origin+10e9 || times[1] > origin+11e9+5e8 {
		t.Errorf("the change is dated %v, and the shards apply it from %v", made.From, times)
	}
	second[0].send(tuned(pair, 12, 0, 2, 0, 0))
	_, cursors := second[0].verdicts(client.Query{Status: "violated"})
	second[0].expectViolatedAt(pair, 13)
	for _, cursor := range cursors {
		var e explain.Explanation
		if second[0].read("/v1/explain?cursor="+url.QueryEscape(cursor), &e); e.When != when {
			t.Errorf("it is explained by %q", e.When)
		}
	}
}

// No replica of the rule's shard reaches both of the others, though each of those is reached by some.
func TestAShardCopiesFromEveryShardThatOneOfItsReplicasReaches(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the time in which a verdict is due")
	}
	t.Parallel()
	const source = "{epsilon: 5ms, rules: [{name: r, over: all, processes: [pod-*], size: 3, when: p.channel == 2}]}"
	set := parseRules(t, source)
	layout := placement.NewLayout(placement.NewPlan(set, 3), set)
	owner := layout.Owner("r", nil)
	var pods [3]string
	for i := 0; slices.Contains(pods[:], ""); i++ {
		pods[layout.Home(fmt.Sprint("pod-", i))] = fmt.Sprint("pod-", i)
	}
	members := plan(t, 9, 3, source)
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	shards := slices.Collect(slices.Chunk(members, 3))
	link, sever := context.WithCancel(t.Context())
	for i, x := range shards[owner] {
		for _, y := range shards[(owner+1+i%2)%3] {
			dialUntil(link, x, y)
			dialUntil(link, y, x)
		}
	}
	startAll(members)
	followed := follow(t, addresses(shards[owner]), client.Query{})
	sever()
	for shard, pod := range pods {
		shards[shard][0].send(lines(pod, 1, 4))
	}
	due := time.Now().Add(10 * time.Second)
	await.Until(t, "the violation, or its deadline", func() bool { return len(followed()) > 0 || time.Now().After(due) })
	if len(followed()) == 0 {
		t.Error("a violation across the shards is not reported in 10 s")
	}
}
