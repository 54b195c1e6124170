package node_test

import (
	"bytes"
	"path"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// misjudge changes a rule in a stopped member's checkpoint, as a flipped bit in memory
// would have. Every checksum on its disk still holds. The new condition must be as long as the old.
func (m *member) misjudge(condition string) {
	m.t.Helper()
	name := path.Join(m.config.Dir, "shard-0", "checkpoint")
	saved, err := vfs.ReadSealed(m.config.FS, name)
	if err == nil {
		err = vfs.WriteFile(m.config.FS, name, vfs.Seal(bytes.ReplaceAll(saved, []byte("p.channel < 4"), []byte(condition))))
	}
	if err != nil {
		m.t.Fatal(err)
	}
}

// stopOnceHandedOver stops the members of an old cluster, once one has saved a checkpoint that this program's judge goes on from as it is.
func stopOnceHandedOver(members []*member, saver *member) {
	saver.t.Helper()
	const bridgeFormat = 9
	await.Until(saver.t, "a checkpoint from after the handover", func() bool {
		stored := replica.Inspect(saver.config.FS, node.ShardDir(saver.config.Dir, 0))
		defer stored.Close()
		return len(stored.Checkpoint.State) > 0 && stored.Checkpoint.State[0] > bridgeFormat
	})
	stopAll(members)
}

func (m *member) awaitLog(part string) {
	m.t.Helper()
	await.Until(m.t, "the log to say "+part, func() bool { return strings.Contains(m.log.String(), part) })
}

func TestAReplicaThatJudgesDifferentlyServesNothingWrongAndIsRepaired(t *testing.T) {
	t.Parallel()
	c := openKilled(t, "first/one-shard")
	odd := c.members[0]
	stopOnceHandedOver(startAll(c.members), odd)
	odd.misjudge("p.channel < 5")
	startAll(c.members)[1].send(c.file("after.jsonl"))
	odd.awaitLog("so it is copying theirs")
	for _, m := range c.members {
		m.awaitReady()
	}
	c.checkVerdictsKept(false)
	c.checkCarriesOn(false)
	for _, m := range c.members {
		if repairs := m.metric("skewmon_shard_repairs_total"); (repairs > 0) != (m == odd) {
			t.Errorf("%s was repaired %v times", m.config.Address, repairs)
		}
	}
}

func TestTwoReplicasThatDifferWaitForTheThird(t *testing.T) {
	t.Parallel()
	c := openKilled(t, "first/one-shard")
	odd, sound, third := c.members[1], c.members[0], c.members[2]
	stopOnceHandedOver(startAll(c.members), odd)
	// Only channel 9 shows this, so the restart cannot have it outvoted for what it judges again.
	odd.misjudge("p.channel%9<4")
	startAll(c.members)
	third.stop()
	sound.send(strings.ReplaceAll(c.file("after.jsonl"), `"channel":4}`, `"channel":9}`))
	for _, m := range []*member{odd, sound} {
		m.awaitReason("verdicts differ from those of")
		if status, err := m.Status(t.Context(), 1); err != nil || !strings.Contains(status.Reason, "verdicts differ") {
			t.Errorf("the status gives the reason %q, %v", status.Reason, err)
		}
	}
	startAll([]*member{third})
	odd.awaitReady()
	sound.awaitReady()
	c.checkVerdictsKept(false)
}
