package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func onCore(members []*member) []*member {
	for _, m := range members {
		m.config.Judge = shard.CoreJudge
	}
	return members
}

// goesOnAsOnTheOldJudge checks that what was read and the rest have each violation once. The sending paused after each of some runs of requests.
func (r reading) goesOnAsOnTheOldJudge(m *member, x *oracle.Execution, sent ...[]string) {
	m.t.Helper()
	var pauses []pause
	for _, bodies := range sent {
		pauses = append(pauses, pauseAfter(m.t, strings.Join(bodies, "")))
	}
	want := across(pauses, play(m.t, x, startAll(plan(m.t, 1, 1, string(x.Rules())))))
	var joined []verdict.Verdict
	await.Until(m.t, "as many violations as the old judge finds", func() bool {
		began := time.Now()
		rest, _ := m.verdicts(client.Query{After: r.cursor, Status: "all"})
		joined = slices.Concat(r.verdicts, rest)
		return len(violations(joined)) >= len(want) && isWhole(x, joined, began)
	})
	if got, before := across(pauses, violations(joined)), len(violations(r.verdicts)); !slices.Equal(got, want) || before == 0 || before == len(want) {
		m.t.Errorf("%d violations were read, %d of them before, and the old judge finds %d", len(got), before, len(want))
	}
	for _, finding := range x.Audit(joined, true) {
		m.t.Error(finding)
	}
}

func TestShardsOnTheNewJudgeGoOnAfterAPowerCutOfAllNodes(t *testing.T) {
	t.Parallel()
	x := execution(2)
	members, bodies := startAll(onCore(plan(t, 3, 3, string(x.Rules())))), requests(x, len(x.Events)/20)
	members[0].send(strings.Join(bodies[:8], ""))
	read := members[1].readAll()
	members[0].send(bodies[8])
	for _, m := range members {
		disk := m.disk().Crash()
		m.stop()
		m.config.FS = disk
	}
	startAll(members)[0].send(strings.Join(bodies[9:], ""))
	read.goesOnAsOnTheOldJudge(members[2], x, bodies[:8], bodies[:9])
}

func TestShardsOnTheNewJudgeGoOnFromABackup(t *testing.T) {
	t.Parallel()
	x := execution(2)
	old, bodies := startAll(onCore(plan(t, 1, 2, string(x.Rules())))), requests(x, len(x.Events)/20)
	old[0].send(strings.Join(bodies[:10], ""))
	read := old[0].readAll()
	members := onCore(restored(t, takeBackup(t, clientOf(old), backup.Options{}), 3))
	startAll(members)[0].send(strings.Join(bodies[10:], ""))
	read.goesOnAsOnTheOldJudge(members[1], x, bodies[:10])
}

func TestAShardOnTheNewJudgeGoesOnThroughASplit(t *testing.T) {
	t.Parallel()
	x := execution(2)
	first, bodies := startAll(onCore(plan(t, 3, 0, string(x.Rules())))), requests(x, len(x.Events)/20)
	first[0].send(strings.Join(bodies[:8], ""))
	read := first[1].readAll()
	later := newcomers(t, first, 1)
	later[0].stop()
	onCore(later)[0].start()
	later[0].awaitReason("not a member")
	first[0].beginAdding(later)
	first[0].awaitShards(2)
	first[0].send(strings.Join(bodies[8:], ""))
	read.goesOnAsOnTheOldJudge(later[0], x, bodies[:8])
}
