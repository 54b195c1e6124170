package node_test

import (
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// smallVolume pretends that a node's folder is alone on a volume of some size.
type smallVolume struct {
	vfs.OS
	size, most atomic.Int64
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
	return max(v.size.Load()-used, 0), v.size.Load(), nil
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
