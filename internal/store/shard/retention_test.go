package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A process that is a minute behind has made the oldest history a minute old. If it
// then falls silent, half that age is too long for everyone to be refused.
func TestAFullShardWaitsOnlySecondsForAProcessThatIsFarBehind(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(40), 16, m)
	n.limits.Disk = 1 << 20
	idle := func(d time.Duration) { n.tick(d, m) }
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

// Every process's last frames are in the way, and nobody is admitted until they have been moved.
func TestAFullShardSparesNoTimeForIngestionAsItMakesRoom(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(2000), 4096, m)
	n.limits.Disk = 64 << 20
	n.run(20*round, m)
	n.limits.Disk, n.limits.Elapsed = m.Usage().Bytes/2, 50*time.Millisecond
	var full time.Duration
	for range 200 {
		if m.propose(func(b *entry.Builder) { b.Tick(n.limits) }); m.Usage().Full {
			full += n.limits.Elapsed
		}
	}
	if full == 0 || full > time.Second {
		t.Errorf("the shard was full for %v, and is now %+v", full, m.Usage())
	}
}

// tick passes log time in which nothing is sent.
func (n *network) tick(d time.Duration, m *member) {
	for n.limits.Elapsed = time.Second / 4; d > 0; d -= n.limits.Elapsed {
		// A leader proposes more entries for as long as the judge has work.
		for o := m.propose(func(b *entry.Builder) { b.Tick(n.limits) }); o.Backlog; {
			o = m.propose(func(b *entry.Builder) { b.Steps(entry.MaxSteps) })
		}
	}
}

// fill plays rounds until the shard refuses events, or for a minute.
func (n *network) fill(m *member) {
	for i := 0; i < int(time.Minute/round) && !m.Usage().Full; i++ {
		n.run(round, m)
	}
}

func (m *member) save(events ...event.Event) {
	var encoder event.Encoder
	for i := range events {
		encoder.Add(&events[i])
	}
	m.must(m.propose(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) }).Results[0].Err)
}

func TestOnlyAProcessThatHoldsBackTheOldestHistoryIsSealed(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(40), 16, m)
	n.limits.Disk = 1 << 20
	n.run(round, m)
	behind := &n.towers[1]
	behind.paused = true
	n.fill(m)
	// The others are being refused, so they have been silent for longer.
	for i := range 4 {
		m.propose(func(b *entry.Builder) { b.Frame(&behind.unsent[i], m.Handle(behind.last.Stream), nil) })
		n.tick(time.Second, m)
	}
	n.tick(2*fullSilence, m)
	for _, name := range n.graph.Names {
		if info, _ := m.Process(name); info.Sealed != (name == "tower-1") || !m.Admits(name) {
			t.Fatalf("%s is %+v, and the shard %+v", name, info, m.Usage())
		}
	}
}

// The stamp is of an incarnation that is never saved, as when another cluster took it.
func TestAFullShardStopsWaitingForARelayThatItHasSealed(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.FromEdges([][2]string{{"a", "b"}}), 16, m)
	n.limits.Disk = 1 << 20
	at := func(process string, seq uint64, micros int64, channel int) event.Event {
		now := n.now + micros*1000
		return event.Event{
			Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: now, HLC: event.HLC{L: now},
			HasState: true, State: n.states[channel],
		}
	}
	meets := at("b", 2, 2000, 1)
	meets.Received = []event.Stamp{{Stream: event.Stream{Process: "relay", Incarnation: 2}, Seq: 1}}
	m.save(at("relay", 1, 0, 0))
	m.save(at("a", 1, 0, 1), at("a", 2, 1000, 2), at("a", 3, 90_000, 2))
	m.save(at("b", 1, 0, 3), meets, at("b", 3, 3000, 3), at("b", 4, 90_000, 3))
	n.now += int64(time.Second)
	n.fill(m)
	n.tick(2*fullSilence, m)
	if m.Usage().Full {
		t.Errorf("still full: %+v", m.Usage())
	}
}

func TestAFullShardClearsWhenItWaitsForNobody(t *testing.T) {
	t.Parallel()
	t.Run("a burst ends a stream", func(t *testing.T) {
		m := newMember(t)
		n := newNetwork(topology.FromEdges([][2]string{{"a", "b"}, {"busy", "eager"}}), 16, m)
		n.limits.Disk = 1 << 20
		for _, process := range []string{"a", "b"} {
			for seq := uint64(1); seq <= 3000; seq++ {
				m.save(event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: n.now + int64(seq), Last: seq == 3000})
			}
		}
		n.towers = slices.DeleteFunc(n.towers, func(t tower) bool { return len(t.last.Process) == 1 })
		n.run(time.Minute, m)
		n.tick(2*fullSilence, m)
		if !m.Admits("busy") {
			t.Errorf("still full: %+v", m.Usage())
		}
	})
	t.Run("the last events alone exceed the budget", func(t *testing.T) {
		m := newMember(t)
		n := newNetwork(topology.Ring(400), 1000, m)
		n.limits.Disk = 1 << 19
		n.run(40*round, m)
		n.tick(2*fullSilence, m)
		if !m.Admits("tower-0") {
			t.Errorf("still full: %+v", m.Usage())
		}
	})
}
