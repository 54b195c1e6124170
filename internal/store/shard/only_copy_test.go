package shard

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAShardGoesOnWithoutTheOnlyCopyOfAnIdleProcessesLastEvent(t *testing.T) {
	t.Parallel()
	bug, m := knownbug.Open(t, "damage-stops-shard"), newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Retain = time.Second
	state := largeState(100)
	m.save(event.Event{Stream: event.Stream{Process: "idle", Incarnation: 1}, Seq: 1, Time: n.now, HasState: true, State: state})
	n.tick(5*time.Second, m)
	m.checkpoint()
	for _, name := range m.disk.Names() {
		if data, _ := vfs.ReadFile(m.disk, name); bytes.Contains(data, state.Values) {
			m.disk.FlipBit(name, int64(bytes.LastIndex(data, state.Values)+50))
		}
	}
	for range 40 {
		var b entry.Builder
		b.Start(entry.ID{})
		b.Tick(n.limits)
		m.index++
		err := m.Apply(m.index, b.Bytes())
		if errors.Is(err, vfs.ErrDamaged) {
			bug.Shows("it cannot get past a tick: %v", err)
		}
		m.must(err)
	}
}
