package node_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// reading is what a subscriber has had so far.
type reading struct {
	verdicts []verdict.Verdict
	cursor   string
}

func (m *member) readAll() reading {
	m.t.Helper()
	verdicts, cursors := m.verdicts(client.Query{Status: "all"})
	return reading{verdicts, cursors[len(cursors)-1]}
}

// goesOn checks that a member has what was read, and that the rest makes it a true and whole account.
func (r reading) goesOn(m *member, x *oracle.Execution) {
	m.t.Helper()
	// A read does not wait for a judge that rests.
	var all []verdict.Verdict
	await.Until(m.t, "verdicts that pass the audit", func() bool {
		all = m.readAll().verdicts
		return len(x.Audit(all, true)) == 0
	})
	rest, _ := m.verdicts(client.Query{After: r.cursor, Status: "all"})
	has := byPredicate(all)
	for predicate, before := range byPredicate(r.verdicts) {
		if !strings.HasPrefix(has[predicate], before) {
			m.t.Errorf("the old judge gave\n%s\nand the new one has\n%s", before, has[predicate])
		}
	}
	joined := slices.Concat(r.verdicts, rest)
	for _, finding := range x.Audit(joined, true) {
		m.t.Error(finding)
	}
	got, want := violations(joined), violations(all)
	if !slices.Equal(got, want) || len(slices.Compact(got)) != len(want) || len(violations(r.verdicts))*len(violations(rest)) == 0 {
		m.t.Errorf("%d violations were read before the handover and %d after, of %d", len(violations(r.verdicts)), len(violations(rest)), len(want))
	}
}

// upgradeAfterPowerCut returns once the members are started with the next judge.
func upgradeAfterPowerCut(members []*member) {
	var disks []vfs.FS
	for _, m := range members {
		disks = append(disks, m.disk().Crash())
	}
	stopAll(members)
	for i, m := range members {
		m.config.FS, m.config.Judge = disks[i], shard.NextJudge
		m.start()
	}
}

func TestTheNextJudgeGoesOnAfterAPowerCutOfAllNodes(t *testing.T) {
	t.Parallel()
	x := execution(2)
	members, bodies := startAll(plan(t, 3, 3, string(x.Rules()))), requests(x, len(x.Events)/20)
	for _, body := range bodies[:8] {
		members[0].send(body)
	}
	read := members[1].readAll()
	members[0].send(bodies[8])
	upgradeAfterPowerCut(members)
	for _, body := range bodies[9:] {
		members[0].send(body)
	}
	for _, m := range members {
		m.awaitReady()
		read.goesOn(m, x)
	}
}

func TestTheNextJudgeGoesOnFromABackup(t *testing.T) {
	t.Parallel()
	x := execution(2)
	old, bodies := startAll(plan(t, 1, 2, string(x.Rules()))), requests(x, len(x.Events)/20)
	old[0].send(strings.Join(bodies[:10], ""))
	read := old[0].readAll()
	members := restored(t, takeBackup(t, clientOf(old), backup.Options{}), 3)
	for _, m := range members {
		m.config.Judge = shard.NextJudge
	}
	startAll(members)[0].send(strings.Join(bodies[10:], ""))
	read.goesOn(members[1], x)
}

func TestTheNextJudgeGoesOnFromAnyStepOfASplit(t *testing.T) {
	t.Parallel()
	for name, stuckAt := range map[string]string{"committed": "/shard-0/checkpoint", "about to fork": "/shard-1/", "forked": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := execution(2)
			first, bodies := startAll(plan(t, 3, 0, string(x.Rules()))), requests(x, len(x.Events)/20)
			later := newcomers(t, first, 1)
			first[0].send(strings.Join(bodies[:8], ""))
			read := first[1].readAll()
			var failures atomic.Int64
			for _, m := range first {
				m.disk().SetFault(func(op, name string) error {
					if op != "create" || stuckAt == "" || !strings.Contains(name, stuckAt) {
						return nil
					}
					failures.Add(1)
					return syscall.ENOSPC
				})
			}
			first[0].beginAdding(later)
			if stuckAt != "" {
				await.Until(t, "the split to be stuck", func() bool { return failures.Load() >= 3 })
			} else {
				await.Until(t, "the split", func() bool { return new(first[0].roster()).Born() == 2 })
				first[0].send(bodies[8])
				read = first[1].readAll()
			}
			upgradeAfterPowerCut(slices.Concat(first, later))
			first[0].send(strings.Join(bodies[8:], ""))
			first[0].awaitShards(2)
			read.goesOn(later[0], x)
		})
	}
}

func (m *member) replaceJudge(judge shard.Judge) {
	m.t.Helper()
	m.stop()
	m.config.Judge = judge
	startAll([]*member{m})
}

// checkpoints returns those of a stopped member, by name.
func (m *member) checkpoints() map[string]string {
	files := map[string]string{}
	for _, name := range m.disk().Names() {
		if strings.HasSuffix(name, "/checkpoint") {
			contents, _ := vfs.ReadFile(m.disk(), name)
			files[name] = string(contents)
		}
	}
	return files
}

// rollout is three nodes under the load of a ring of towers, with a subscriber.
type rollout struct {
	t        *testing.T
	members  []*member
	followed func() []verdict.Verdict
	// end stops the load, and checks that each violation was read once.
	end func()
}

const rolloutTowers = 6

func startRollout(t *testing.T, shards int) rollout {
	t.Helper()
	members := startAll(plan(t, 3, shards, ring(rolloutTowers)))
	stop, followed := towers(t, addresses(members), rolloutTowers), follow(t, addresses(members), client.Query{})
	r := rollout{t, members, followed, func() { wantEachOnce(t, members, stop(), followed) }}
	r.flows("at first")
	return r
}

func (r rollout) flows(when string) {
	r.t.Helper()
	since := time.Now().UnixNano()
	await.Until(r.t, "violations of every pair "+when, func() bool {
		pairs := map[string]bool{}
		for _, v := range r.followed() {
			if v.From > since {
				pairs[fmt.Sprint(v.Processes)] = true
			}
		}
		return len(pairs) == rolloutTowers
	})
}

// addRule puts one that is never violated beside a rollout's.
func addRule(m *member, name string) {
	m.t.Helper()
	source := strings.Replace(ring(rolloutTowers), "rules:\n", "rules:\n  - {name: "+name+", over: neighbours, when: a.channel == b.channel + 9}\n", 1)
	m.must(func(ctx context.Context) error {
		_, err := m.ApplyRules(ctx, []byte(source), 0, 0)
		return err
	})
}

func TestNodesAreUpgradedInTurnWhileOthersDie(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 2)
	without := func(m *member, when string) {
		t.Helper()
		m.stop()
		r.flows(when)
		startAll([]*member{m})
	}
	a, b, c := r.members[0], r.members[1], r.members[2]
	a.replaceJudge(shard.NextJudge)
	a.replaceJudge(shard.Judge{})
	without(b, "after a node has gone back")
	a.replaceJudge(shard.NextJudge)
	addRule(a, "before")
	without(c, "with one old node and one new")
	b.replaceJudge(shard.NextJudge)
	c.awaitLog("must be upgraded")
	without(b, "when the heir has died")
	addRule(c, "after")

	c.stop()
	before := c.checkpoints()
	startAll([]*member{c})
	without(a, "with one new node and one old")
	c.stop()
	if !maps.Equal(c.checkpoints(), before) {
		t.Error("the old node has changed its checkpoints after the handover")
	}
	c.replaceJudge(shard.NextJudge)
	a.stop()
	a.config.FS = vfs.NewMem(2)
	startAll([]*member{a})
	without(b, "with a node that came back empty")
	r.end()
}
