package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func largeState(bytes int) event.State {
	state, _ := event.NewState(event.Field{Name: "note", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", bytes)}})
	return state
}

// The shard waits for a copy, on which only that process's home can give up.
func TestAFullShardDoesNotTakeItsRefusalsForSilence(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	m.config.Share = func(*rules.Set, []byte) Share {
		return Share{Shards: 2, Copied: func(process string) bool { return process == "tower-1" }}
	}
	n := newNetwork(topology.Ring(40), 16, m)
	n.limits.Disk = 1 << 20
	n.run(round, m)
	n.towers[1].paused = true
	n.fill(m)
	for n.limits.Elapsed = time.Minute; m.Usage().Age < 3*time.Hour; {
		m.propose(func(b *entry.Builder) { b.Tick(n.limits) })
	}
	for _, name := range n.graph.Names {
		if info, _ := m.Process(name); info.Sealed || !m.Usage().Full {
			t.Fatalf("%s is %+v, and the shard %+v", name, info, m.Usage())
		}
	}
}

// They are few, so that to copy them forward would be quick.
func TestLargeUndecidedEventsDoNotOutgrowTheDiskBudget(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.FromEdges([][2]string{{"a", "b"}}), 2, m)
	n.limits.Disk = 4 << 20
	at := func(process string, seq uint64) event.Event {
		return event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: n.now + int64(seq)*1e8, HasState: true, State: largeState(10<<10 + int(seq%2))}
	}
	m.save(at("a", 1))
	most := uint64(0)
	for seq := uint64(1); seq <= 1500; n.tick(time.Second/4, m) {
		if m.Admits("b") {
			m.save(at("b", seq))
			seq++
		}
		most = max(most, m.Usage().Bytes)
	}
	if info, _ := m.Process("a"); !info.Sealed || most > 2*n.limits.Disk {
		t.Errorf("%d KiB were kept, under a budget of %d KiB, and the silent process is %+v", most>>10, n.limits.Disk>>10, info)
	}
}
