package node_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// smallVolume pretends that a node's folder is alone in a part of a volume, of which other files take the rest.
type smallVolume struct {
	vfs.OS
	size, most atomic.Int64
	others     int64
}

func (v *smallVolume) Space(dir string) (free, total int64, _ error) {
	var used int64
	// Files expire while they are counted.
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				used += info.Size()
			}
		}
		return nil
	})
	v.most.Store(max(v.most.Load(), used))
	return max(v.size.Load()-used, 0), v.size.Load() + v.others, nil
}

func TestEveryReplicaSealsBeforeTheSmallestDiskFills(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a disk, which is slow under the race detector")
	}
	t.Parallel()
	const size = 24 << 20
	members, small := plan(t, 3, 1, oneEdge), new(smallVolume)
	for _, m := range members {
		m.config.Disk = 1 << 20
	}
	small.size.Store(size)
	members[2].config.FS = small
	m, seq := startAll(members)[0], 0
	limitOf := func(m *member) float64 { return m.metric("skewmon_shard_limit_bytes") }
	await.Until(t, "the limit", func() bool { return limitOf(m) < size })
	m.send(lines("a", 1, 2))
	await.Until(t, "the seal", func() bool {
		m.send(bulky("b", seq+1, seq+500, 1000))
		seq += 500
		// This skips an event, so it is never saved.
		return m.postOnce(line("a", 4, 4)) == api.CodeSealed
	})
	if most := small.most.Load(); most > size || seq*1000 < size/2 {
		t.Errorf("the folder took up to %d bytes, and the seal came after %d", most, seq*1000)
	}
	for _, m := range members {
		await.Until(t, "the history to shrink", func() bool { return m.metric("skewmon_shard_history_bytes") < 4<<20 })
	}

	// Other files take that disk. The shard has two more.
	small.size.Store(1)
	await.Until(t, "the limit of the others", func() bool { return limitOf(m) > size })
}

// To shorten the history to what one disk can hold would lose it on all three.
func TestOneFillingDiskDoesNotLowerTheBudget(t *testing.T) {
	t.Parallel()
	const disk = 100 << 20
	members, filling := plan(t, 3, 1, oneEdge), new(smallVolume)
	for _, m := range members {
		m.config.Disk = disk
	}
	filling.size.Store(8 << 20)
	members[2].config.FS = filling
	for _, m := range startAll(members) {
		await.Until(t, "the limit", func() bool { limit := m.metric("skewmon_shard_limit_bytes"); return limit > 0 && limit <= disk })
		if budget := m.metric("skewmon_shard_budget_bytes"); budget != disk/10*9 {
			t.Errorf("the budget is %.0f bytes", budget)
		}
	}
}

func TestTheLimitFitsDisksWithLessRoomThanTheirReserve(t *testing.T) {
	t.Parallel()
	const free = 900 << 20
	members := plan(t, 3, 1, oneEdge)
	for _, m := range members[:2] {
		laptop := &smallVolume{others: 500 << 30}
		laptop.size.Store(free)
		m.config.FS = laptop
	}
	for _, m := range members {
		m.config.Disk = 10 << 30
	}
	m := startAll(members)[0]
	await.Until(t, "a limit of a good part of the free space", func() bool {
		limit := m.metric("skewmon_shard_limit_bytes")
		return limit > free/3 && limit < free/2
	})
	if budget := m.metric("skewmon_shard_budget_bytes"); budget != 9<<30 {
		t.Errorf("other files have made the budget %.0f bytes", budget)
	}
}

func TestAddingANodeExpiresNothingThatFits(t *testing.T) {
	t.Parallel()
	const disk, events = 4 << 20, 1100
	members := plan(t, 3, 0, "epsilon: 5ms\ntopology: [[a, b], [c, d]]\nrules: [{name: shared, over: neighbours, when: a.channel + b.channel > 0}]")
	for _, m := range members {
		m.config.Disk = disk
	}
	m := startAll(members)[0]
	for seq := 0; seq < events; seq += 100 {
		m.send(bulky("a", seq+1, seq+100, 1000) + bulky("b", seq+1, seq+100, 1000))
	}
	m.change(node.Change{Add: newcomers(t, members, 1)[0].config.Address})
	// The sizes follow within two surveys.
	time.Sleep(1500 * time.Millisecond)
	if kept, shards := strings.Count(m.events("a"), "\n"), len(m.roster().Shards); kept != events || shards != 2 {
		t.Errorf("%d events are kept, by %d shards", kept, shards)
	}
}
