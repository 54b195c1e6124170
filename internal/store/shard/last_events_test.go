package shard

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

func TestLastEventsDoNotOutgrowTheDiskBudget(t *testing.T) {
	t.Parallel()
	bug, m := knownbug.Open(t, "last-events-outgrow-disk"), newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk = 1 << 20
	state, _ := event.NewState(event.Field{Name: "note", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", 15<<10)}})
	for _, process := range numbered("p", 200) {
		if n.tick(storyBeat, m); m.Admits(process) {
			m.save(event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: 1, Time: n.now, HasState: true, State: state})
		}
	}
	n.tick(2*fullSilence, m)
	if m.checkpoint(); m.stored() > 2*n.limits.Disk {
		bug.Shows("%d KiB are kept, under a budget of %d KiB", m.stored()>>10, n.limits.Disk>>10)
	}
}
