package node_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/sdk"
)

const unchecked = "no second replica checks"

// failCopies keeps the member from copying a checkpoint. The function returned waits
// for two more attempts, which are a second apart, and so outlasts any handover that is due.
func (m *member) failCopies() (awaitAttempts func()) {
	var failures atomic.Int64
	m.disk().SetFault(func(op, name string) error {
		if op != "create" || !strings.HasSuffix(name, ".copy") {
			return nil
		}
		failures.Add(1)
		return syscall.ENOSPC
	})
	return func() {
		before := failures.Load()
		await.Until(m.t, "attempts to copy a checkpoint", func() bool { return failures.Load() >= before+2 })
	}
}

// renewCheckpoint adds a rule, and waits for the checkpoint that follows.
func (m *member) renewCheckpoint(rule string) {
	m.t.Helper()
	before := m.checkpoints()
	addRule(m, rule)
	await.Until(m.t, "a new checkpoint", func() bool { return !maps.Equal(m.checkpoints(), before) })
}

func (m *member) statusSays(part string) bool {
	status, err := m.Status(m.t.Context(), 1)
	return err == nil && slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool {
		return n.Address == m.config.Address && strings.Contains(n.Detail, part)
	})
}

func (m *member) awaitStatus(part string) {
	m.t.Helper()
	await.Until(m.t, "the status "+part, func() bool { return m.statusSays(part) })
}

func TestAShardGoesOnIfTheOnlyReplicaThatCouldTakeOverDies(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 1)
	a, b, c := r.members[0], r.members[1], r.members[2]
	b.stop()
	a.renewCheckpoint("missed")
	a.stop()
	awaitAttempts := b.failCopies()
	for _, m := range []*member{a, b} {
		m.config.Judge = shard.NextJudge
		m.start()
	}
	b.awaitLog("cannot store a copied checkpoint")
	c.stop()
	awaitAttempts()

	c.start()
	r.flows("with all three")
	c.awaitReady()
	a.awaitStatus("once most replicas")
	a.stop()
	b.disk().SetFault(nil)
	r.flows("without the first new node")
	a.start()
	c.replaceJudge(shard.NextJudge)
	r.end()
}

func TestTwoUpgradedNodesGoOnFromAChangeOfRulesThatOnlyADeadJudgeHasApplied(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 1)
	a, b, c := r.members[0], r.members[1], r.members[2]
	b.stop()
	a.renewCheckpoint("missed-by-one")
	a.stop()
	for _, m := range []*member{a, b} {
		m.failCopies()
		m.config.Judge = shard.NextJudge
		m.start()
	}
	b.awaitLog("cannot store a copied checkpoint")
	addRule(c, "missed-by-both")
	stated, err := c.Rules(t.Context())
	c.stop()
	for _, m := range []*member{a, b} {
		m.disk().SetFault(nil)
	}
	r.flows("without the old node")
	if now, again := a.Rules(t.Context()); err != nil || again != nil || now.Version != stated.Version || now.From != stated.From {
		t.Errorf("the rules were %+v, %v, and are %+v, %v", stated, err, now, again)
	}
	c.config.Judge = shard.NextJudge
	c.start()
	r.end()
}

func TestAJudgeGoesUncheckedOnlyBesideAnotherReleaseAndSaysSo(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 1)
	a, b, c := r.members[0], r.members[1], r.members[2]
	addRule(a, "checkpointed")
	a.replaceJudge(shard.NextJudge)
	b.stop()
	c.awaitStatus(unchecked)
	r.flows("with one node of each release")
	b.replaceJudge(shard.NextJudge)
	c.awaitLog("must be upgraded")
	await.Until(t, "the notice to end", func() bool { return !c.statusSays(unchecked) })

	c.stop()
	c.wipe()
	awaitAttempts := c.failCopies()
	c.config.Judge = shard.NextJudge
	c.start()
	c.awaitLog("cannot store a copied checkpoint")
	b.stop()
	since := time.Now().UnixNano()
	awaitAttempts()
	if slices.ContainsFunc(r.followed(), func(v verdict.Verdict) bool { return v.From > since+int64(100*time.Millisecond) }) {
		t.Error("a verdict of one judge was saved, though the other node has the same release")
	}
	c.disk().SetFault(nil)
	r.flows("once a second replica judges")
	b.start()
	r.end()
}

func TestSendersFindTheOldJudgeOfAShardThatIsHandedOverLast(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 3, 2, ring(rolloutTowers)))
	a, b, c := members[0], members[1], members[2]
	a.replaceJudge(shard.NextJudge)
	b.stop()
	addRule(c, "missed")
	b.disk().SetFault(func(op, name string) error {
		if op == "create" && strings.Contains(name, "/shard-1/") && strings.HasSuffix(name, ".copy") {
			return syscall.ENOSPC
		}
		return nil
	})
	b.config.Judge = shard.NextJudge
	b.start()
	a.awaitLog("has been handed over")

	// Only the old node can save half of these, and most reach an heir first.
	var saved sync.WaitGroup
	for i := range 24 {
		tower, err := sdk.Connect(addresses(members), fmt.Sprint("t", i))
		if err != nil {
			t.Fatal(err)
		}
		saved.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := errors.Join(tower.Set(sdk.Int("channel", 0)), tower.Flush(ctx), tower.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	saved.Wait()
}

func TestARehearsalDoesNotWaitOutALenderThatHasDied(t *testing.T) {
	t.Parallel()
	r := startRollout(t, 1)
	a, lender := r.members[0], r.members[1]
	a.replaceJudge(shard.NextJudge)
	lives, die := context.WithCancel(t.Context())
	defer die()
	a.disk().SetFault(func(op, name string) error {
		if op == "create" && strings.HasSuffix(name, ".copy") {
			<-lives.Done()
		}
		return nil
	})
	addRule(lender, "to-copy")
	a.awaitLog("copying a checkpoint")
	if !strings.Contains(a.log.String(), "from="+lender.config.Address+" index=") {
		lender = r.members[2]
	}
	lender.stop()
	die()
	a.awaitLog("its lender is away")
	lender.start()
	a.awaitStatus("once most replicas")
	r.end()
}
