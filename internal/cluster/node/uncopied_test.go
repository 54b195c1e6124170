package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

const briefRetain = time.Second

// podShards are two shards on nodes of their own. The owners judge the pair of their own pod and the one that they copy from the homes.
type podShards struct {
	owners, homes []*member
	own, copied   string
}

func startPodShards(t *testing.T) podShards {
	members := plan(t, 6, 2, podRules)
	layout := placement.NewLayout(placement.NewPlan(members[0].config.Rules, 2), members[0].config.Rules)
	var pods [2]string
	for i := 0; pods[0] == "" || pods[1] == ""; i++ {
		pods[layout.Home(fmt.Sprint("pod-", i))] = fmt.Sprint("pod-", i)
	}
	for _, m := range members {
		m.config.Retain = briefRetain
	}
	startAll(members)
	owner := layout.Owner("clash", pods[:])
	return podShards{holders(members, owner), holders(members, 1-owner), pods[owner], pods[1-owner]}
}

func briefLife(process string) string {
	return event(process, 1, 0, `"state":{"channel":1}`) + event(process, 2, 50_000, `"last":true`)
}

func (m *member) keeps(process string) bool {
	body, err := m.Events(m.t.Context(), process)
	if err == nil {
		body.Close()
	}
	return !strings.Contains(fmt.Sprint(err), "has left")
}

// outlastRetention fails the test if the node forgets the process within several times its retention.
func (m *member) outlastRetention(process string) {
	m.t.Helper()
	age := func() time.Duration { return time.Duration(m.metric("skewmon_shard_history_seconds") * 1e9) }
	began := age()
	await.Until(m.t, "several times the retention", func() bool { return age() > began+5*briefRetain || !m.keeps(process) })
	if !m.keeps(process) {
		m.t.Fatal("a process is forgotten, though its pair with the other shard's is yet to be judged")
	}
}

func TestAShardKeepsWhatAnotherThatIsAwayHasYetToCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the retention")
	}
	t.Parallel()
	s := startPodShards(t)
	home := s.homes[0]
	stopAll(s.owners)
	home.send(briefLife(s.copied))
	home.outlastRetention(s.copied)
	startAll(s.owners)[0].send(briefLife(s.own))
	await.Until(t, "the violation", func() bool { return s.owners[0].metric(`skewmon_verdicts_total{certainty="proven"`) == 1 })
	await.Until(t, "the home to forget what is copied", func() bool { return !home.keeps(s.copied) })
}

func TestAShardKeepsThoseThatLeftUntilItHasTheCopiesOfTheirTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it outlasts the retention")
	}
	t.Parallel()
	s := startPodShards(t)
	stopAll(s.owners)
	s.homes[0].send(briefLife(s.copied))
	stopAll(s.homes)
	for _, m := range s.owners {
		m.start()
	}
	owner := s.owners[0]
	owner.send(briefLife(s.own))
	owner.outlastRetention(s.own)
	startAll(s.homes)
	await.Until(t, "the violation", func() bool { return owner.metric(`skewmon_verdicts_total{certainty="proven"`) == 1 })
	await.Until(t, "the owner to forget", func() bool { return !owner.keeps(s.own) })
}
