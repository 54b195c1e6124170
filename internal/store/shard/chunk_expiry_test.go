package shard

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The budget holds about two full chunks of each process, and all begin theirs together.
func TestOneExpiryTakesASmallPartOfTheEvents(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(200), 1000, m)
	n.limits.Disk = 3 << 20
	var expiredBefore, told uint64
	for range 300 {
		n.run(round, m)
		if mark := m.NewestMark(); mark != told {
			// A node tells its Go clients of each mark, and all frames of JSON are key frames.
			for i := range n.towers {
				n.towers[i].encoder.Rekey()
			}
			told = mark
		}
		var expired, saved uint64
		for id := range m.history.Processes() {
			first, end := m.history.Extent(uint32(id))
			expired, saved = expired+first, saved+end
		}
		if taken, kept := expired-expiredBefore, saved-expiredBefore; taken > kept/4 {
			t.Errorf("one expiry took %d of %d events", taken, kept)
		}
		expiredBefore = expired
	}
	if expiredBefore == 0 {
		t.Fatal("nothing expired")
	}
}

// Each chunk's memo repeats the state. If one began at every mark, the memos would fill a step, and so bring on the next mark.
func TestHeartbeatsUnderLargeStatesStartNoChunkAtEachMark(t *testing.T) {
	t.Parallel()
	const processes, stateBytes = 40, 15 << 10
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 16, m)
	n.limits.Disk = 4 << 20
	state, err := event.NewState(event.Field{Name: "note", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", stateBytes)}})
	m.must(err)
	for seq := uint64(1); seq <= 100; seq++ {
		for i := range processes {
			var encoder event.Encoder
			encoder.Add(&event.Event{Stream: event.Stream{Process: strings.Repeat("p", i+1), Incarnation: 1}, Seq: seq, Time: n.now, HasState: seq == 1, State: state})
			m.propose(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) })
		}
		n.run(round, m)
	}
	if total := m.totalBytes(); total > 4*processes*stateBytes {
		t.Errorf("states of %d bytes have made %d of history", processes*stateBytes, total)
	}
}
