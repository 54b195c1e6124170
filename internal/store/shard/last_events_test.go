package shard

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// crowd has 200 processes each save one event, if they are admitted.
func (n *network) crowd(m *member, seq uint64, state event.State) {
	for _, process := range numbered("p", 200) {
		if n.tick(storyBeat, m); m.Admits(process) {
			m.save(event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: n.now + int64(seq), HasState: true, State: state})
		}
	}
	n.tick(2*fullSilence, m)
	m.checkpoint()
}

func TestLastEventsDoNotOutgrowTheDiskBudget(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk = 1 << 20
	if n.crowd(m, 1, largeState(15<<10)); m.stored() > 2*n.limits.Disk {
		t.Errorf("%d KiB are kept, under a budget of %d KiB", m.stored()>>10, n.limits.Disk>>10)
	}
	if !m.Admits(numbered("p", 1)[0]) || !m.Admits("tower-0") {
		t.Errorf("a process that is present, or one that the rules list, is refused: %+v", m.Usage())
	}
}

func TestLastEventsThatGrowDoNotOutgrowTheDiskBudget(t *testing.T) {
	t.Parallel()
	bug, m := knownbug.Open(t, "last-events-outgrow-disk"), newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk = 1 << 20
	n.crowd(m, 1, largeState(1))
	if n.crowd(m, 2, largeState(15<<10)); m.stored() > 2*n.limits.Disk {
		bug.Shows("%d KiB are kept, under a budget of %d KiB", m.stored()>>10, n.limits.Disk>>10)
	}
}
