package replica_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// laborious is a Machine that takes its time over each entry.
type laborious struct {
	highest
	each    time.Duration
	applied atomic.Int64
}

func (m *laborious) Apply(index uint64, data []byte) error {
	time.Sleep(m.each)
	m.applied.Add(1)
	return m.highest.Apply(index, data)
}

func TestARestartRepeatsLittleWorkHoweverSmallTheEntries(t *testing.T) {
	t.Parallel()
	const entries = 40
	start := func(disk vfs.FS, m replica.Machine) *replica.Replica {
		r, err := replica.Start(replica.Config{ID: 1, Members: []uint64{1}, FS: disk, Dir: "shard", Machine: m})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = r.Close() })
		await.Until(t, "readiness", func() bool { return r.Status().Ready })
		return r
	}
	disk, before, after := vfs.NewMem(1), &laborious{each: 60 * time.Millisecond}, &laborious{}
	r := start(disk, before)
	for n := uint64(1); n <= entries; n++ {
		await.Until(t, "room", func() bool { return r.Propose(binary.AppendUvarint(nil, n)) == nil })
		await.Until(t, "a save", func() bool { return before.Load() == n })
	}
	start(disk.Crash(), after)
	if again := after.applied.Load(); after.Load() != entries || again > entries/2 {
		t.Errorf("the restart applied %d entries again, and reached %d", again, after.Load())
	}
}
