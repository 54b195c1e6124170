package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestAShortageWithinTheBudgetOnlyRefuses(t *testing.T) {
	t.Parallel()
	m, everyone := newMember(t), []string{"a", "b", "c", "d"}
	s := &plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m), limits: entry.Tick{Disk: 2 << 20, Spare: 2 << 20}}
	for m.Usage().Bytes < s.limits.Disk/2 {
		s.play(time.Second, 0, everyone, rightClock)
	}
	for s.limits.Ceiling = s.limits.Disk / 2; s.limits.Ceiling > 1000; s.limits.Ceiling /= 4 {
		s.play(3*sweepAfter, 0, everyone, rightClock)
	}
	if first, _ := m.Extent("a"); first > 0 || !m.Usage().Full {
		t.Errorf("%d of a's events have expired, with %+v", first, m.Usage())
	}
	s.limits.Ceiling = 1 << 30
	s.play(time.Second, 0, everyone, rightClock)
	if doubts := m.told(inDoubt); len(doubts) > 0 || m.Usage().Full {
		t.Errorf("with room again it has %+v, and in doubt: %q", m.Usage(), doubts)
	}
}

// A chunk expires with its first event. This one is begun long before the burst that fills it.
func TestABurstAfterAPauseIsKeptForAllOfRetain(t *testing.T) {
	t.Parallel()
	const retain = 16 * time.Second
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 16, m)
	n.limits = entry.Tick{Retain: retain}
	var encoder event.Encoder
	seq := uint64(0)
	send := func(events int) {
		for range events {
			seq++
			encoder.Add(&event.Event{Stream: event.Stream{Process: "paused", Incarnation: 1}, Seq: seq, Time: n.now + int64(seq)})
		}
		m.propose(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) })
	}
	send(1)
	n.run(retain-time.Second, m)
	for range 30 {
		send(100)
	}
	n.run(retain-time.Second, m)
	if first, _ := m.Extent("paused"); first > 1 {
		t.Errorf("its events are gone up to %d", first)
	}
	n.run(5*time.Second, m)
	if first, _ := m.Extent("paused"); first < 2000 {
		t.Errorf("after --retain, its events are kept from %d", first)
	}
}
