package node_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestAShardKeepsWhatAnotherHasYetToCopyForARuleThatEnds(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the retention")
	}
	t.Parallel()
	for name, from := range map[string]int64{"ended": origin + int64(time.Second), "pending": time.Now().Add(24 * time.Hour).UnixNano()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startPodShards(t)
			home := s.homes[0]
			home.changeRules(twoEdges, api.Time(from))
			stopAll(s.owners)
			home.send(briefLife(s.copied))
			home.outlastRetention(s.copied)
			startAll(s.owners)[0].send(briefLife(s.own))
			await.Until(t, "the violation", func() bool { return s.owners[0].metric(`skewmon_verdicts_total{certainty="proven"`) == 1 })
			await.Until(t, "the home to forget what is copied", func() bool { return !home.keeps(s.copied) })
		})
	}
}

func TestAShardKeepsWhoeverMayHaveRelayedInTimeThatAnotherHasYetToDecide(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the retention")
	}
	t.Parallel()
	members := plan(t, 6, 2, twoEdges)
	for _, m := range members {
		m.config.Retain = briefRetain
	}
	homes, relay := placement.NewPlan(members[0].config.Rules, 2), "relay"
	for homes.Home(relay) == homes.Home("a0") {
		relay += "s"
	}
	home := holders(startAll(members), homes.Home(relay))[0]
	// Both end well after the relay, since a listed process may restart at any time after its end.
	const end = 60_000_000
	home.send(event("a0", 1, 0, `"state":{"channel":1}`) + event("a0", 2, end, `"last":true`) + event("b0", 1, 0, `"state":{"channel":2}`) + briefLife(relay))
	home.outlastRetention(relay)
	home.send(event("b0", 2, end, `"last":true`))
	await.Until(t, "the home to forget it, once that time is decided", func() bool {
		age := time.Duration(home.metric("skewmon_shard_history_seconds") * 1e9)
		kept := home.keeps(relay)
		if kept && age >= shard.RelayPatience {
			t.Fatal("it is kept for as long as if that time were undecided")
		}
		return !kept
	})
}

func TestASplitCountsTheEventsOfForgottenProcessesOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the retention")
	}
	t.Parallel()
	members := plan(t, 3, 0, podRules)
	for _, m := range members {
		m.config.Retain = briefRetain
	}
	m := startAll(members)[0]
	m.send(briefLife("pod-1"))
	await.Until(t, "the pod to be forgotten", func() bool { return !m.keeps("pod-1") })
	m.beginAdding(newcomers(t, members, 1))
	await.Until(t, "the split", func() bool { return new(m.roster()).Born() > 1 })
	if status := m.status(); status.Counts.Events != 2 {
		t.Errorf("%d shards count %d events", len(m.roster().Shards), status.Counts.Events)
	}
}
