package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A process that is a minute behind has made the oldest history a minute old. If it
// then falls silent, half that age is too long for everyone to be refused.
func TestAFullShardWaitsOnlySecondsForAProcessThatIsFarBehind(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(40), 16, m)
	n.limits.Disk = 1 << 20
	idle := func(d time.Duration) {
		for n.limits.Elapsed = time.Second / 4; d > 0; d -= n.limits.Elapsed {
			m.propose(func(b *entry.Builder) { b.Tick(n.limits) })
		}
	}
	fill := func(share uint64) {
		for m.Usage().Bytes < n.limits.Disk/steps*share {
			n.run(round, m)
		}
	}
	n.run(round, m)
	behind := &n.towers[1]
	behind.paused = true
	fill(expireAt)
	idle(time.Minute)
	m.propose(func(b *entry.Builder) { b.Frame(&behind.unsent[0], m.Handle(behind.last.Stream), nil) })
	fill(steps)

	idle(fullSilence - time.Second)
	if info, _ := m.Process("tower-1"); info.Sealed || m.Admits("tower-0") {
		t.Fatalf("too soon, the process is %+v and the shard %+v", info, m.Usage())
	}
	idle(2 * time.Second)
	if info, _ := m.Process("tower-1"); !info.Sealed || !m.Admits("tower-0") {
		t.Errorf("in the end, the process is %+v and the shard %+v", info, m.Usage())
	}
}
