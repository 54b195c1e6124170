package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestANodeThatOthersOutpaceIsNotGivenTheLead(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 3, ring(6))
	for _, m := range members {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	m := startAll(members)[0]
	await.Until(t, "the node to lead its share", func() bool { return m.metric("skewmon_shard_leader") == 1 })
	var slow atomic.Bool
	slow.Store(true)
	defer slow.Store(false)
	m.onSync(func() {
		if slow.Load() {
			time.Sleep(600 * time.Millisecond)
		}
	})
	// The three logs together grow by 60 ticks a second.
	forTicks := func(ticks float64, check func()) {
		end := members[1].metric("skewmon_shard_applied_index") + ticks
		await.Until(t, "the logs to grow", func() bool {
			check()
			return members[1].metric("skewmon_shard_applied_index") >= end
		})
	}
	await.Until(t, "the node to lead nothing", func() bool { return m.metric("skewmon_shard_leader") == 0 })
	forTicks(180, func() {}) // Each of its replicas must find that it is behind.
	slow.Store(false)
	forTicks(120, func() {
		if m.metric("skewmon_shard_leader") > 0 {
			t.Fatal("it took the lead back at once")
		}
	})
}

// Its ticks count no silence while its judge is behind, so nobody would be sealed.
func TestTheLeaderOfTheOnlyShardHandsOverOnceOthersOutpaceIt(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 1, ring(3))
	var slow atomic.Pointer[member]
	for _, m := range members {
		m.config.FS = &slowMachine{m.config.FS, func() bool { return slow.Load() == m }}
	}
	startAll(members)
	var leader *member
	await.Until(t, "a leader", func() bool {
		if i := slices.IndexFunc(members, func(m *member) bool { return m.metric("skewmon_shard_leader") > 0 }); i >= 0 {
			leader = members[i]
		}
		return leader != nil
	})
	slow.Store(leader)
	defer slow.Store(nil)
	other, seq := members[(slices.Index(members, leader)+1)%3], 0
	await.Until(t, "the lead to move", func() bool {
		other.send(lines("busy", seq+1, seq+2000))
		seq += 2000
		return leader.metric("skewmon_shard_leader") == 0
	})
}

// slowMachine delays what the machine writes, and leaves the log alone.
type slowMachine struct {
	vfs.FS
	slow func() bool
}

func (s *slowMachine) Create(name string) (vfs.File, error) {
	f, err := s.FS.Create(name)
	if err != nil || !strings.Contains(name, "/machine/") {
		return f, err
	}
	return slowMachineFile{f, s}, nil
}

type slowMachineFile struct {
	vfs.File
	fs *slowMachine
}

func (f slowMachineFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.fs.slow() {
		time.Sleep(time.Second)
	}
	return f.File.WriteAt(p, offset)
}
