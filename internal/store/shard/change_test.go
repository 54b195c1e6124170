package shard

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func twoTowers(m *member) *network {
	return newNetwork(topology.FromEdges([][2]string{{"a", "b"}}), 1000, m)
}

func (m *member) changeTo(r entry.Rules) {
	m.Helper()
	m.must(m.propose(func(b *entry.Builder) { b.Rules(r) }).Err)
	m.checkpoint()
	m.restart()
}

func TestAHeldShardCanApplyAChangeFromTheFloorThatItGave(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	n.run(time.Second, m)
	m.propose(func(b *entry.Builder) { b.Hold(entry.Hold{Version: 2}) })
	next := n.rules(2)
	next.From, next.Final = m.Floor(), true
	m.checkpoint()
	m.restart()
	if n.run(time.Second, m); !m.Judging() {
		t.Error("a read would not wait for the saved events")
	}
	if m.changeTo(next); m.Rules().Since != next.From {
		t.Errorf("the change applies %v late", time.Duration(m.Rules().Since-next.From))
	}
	if n.run(100*time.Millisecond, m); m.Floor() < next.From+int64(time.Second) {
		t.Error("the judging has not caught up")
	}
}

func TestOnlyTheReleaseOfTheNewestHoldEndsIt(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	n.run(time.Second, m)
	m.propose(func(b *entry.Builder) { b.Hold(entry.Hold{Version: 2}) })
	older, floor := m.Holding(), m.Floor()
	m.propose(func(b *entry.Builder) { b.Hold(entry.Hold{Version: 2}) })
	m.checkpoint()
	m.restart()
	m.propose(func(b *entry.Builder) { b.Release(older) })
	if n.run(exemptAfter-round, m); m.Floor() != floor {
		t.Error("the judging has gone on")
	}
	m.propose(func(b *entry.Builder) { b.Release(m.Holding()) })
	if n.run(time.Second, m); m.Floor() < n.now-int64(time.Second) || m.Holding() != 0 {
		t.Error("the judging has not caught up")
	}
}

func TestAProposalIsVoidAfterAWriteThatHasLost(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	m.propose(func(b *entry.Builder) { b.Put(entry.Put{Key: "fence"}) })
	for version, want := range []uint64{1, 2} {
		m.propose(func(b *entry.Builder) {
			b.Put(entry.Put{Key: "fence", IfVersion: uint64(version)})
			b.Rules(n.rules(2))
		})
		if got := m.Rules().Version; got != want {
			t.Errorf("the rules are at version %d, not %d", got, want)
		}
	}
}

func TestAReplacedVersionNeverApplies(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	n.run(100*time.Millisecond, m)
	last := n.now + int64(3*time.Second)
	for version := uint64(2); version <= 4; version++ {
		next := n.rules(version)
		next.From = last - int64(4-version)*int64(time.Second)
		next.Decision = entry.Decision{KeepFrom: version, Pending: true, Replaces: version > 2}
		m.changeTo(next)
	}
	n.run(5*time.Second, m)
	reached := map[string]int64{}
	m.read(func(v *verdict.Verdict) { reached[v.Rule] = max(reached[v.Rule], v.To) })
	if len(reached) != 2 || reached["shared-1"] != last || reached["shared-4"] <= last {
		t.Errorf("version 4 applies from %d, and the rules' verdicts reach %v", last, reached)
	}
	newest := m.Rules()
	if p, _ := newest.At(last - 1); p.Version != 1 {
		t.Errorf("until then version %d is said to apply", p.Version)
	}
}

func TestAShardThatHearsLateOfAReplacementKnowsWhichVersionItApplied(t *testing.T) {
	for name, later := range map[string]time.Duration{"an earlier date": -time.Second / 2, "a date that it has passed": time.Second / 2, "one to come": 3 * time.Second} {
		m := newMember(t)
		n := twoTowers(m)
		n.run(100*time.Millisecond, m)
		pending, replacement := n.rules(2), n.rules(3)
		pending.From, pending.Decision = n.now+int64(time.Second), entry.Decision{Final: true, Pending: true}
		replacement.From, replacement.Decision = pending.From+int64(later), entry.Decision{Final: true, Pending: true, Replaces: true}
		m.changeTo(pending)
		n.run(2*time.Second, m)
		m.changeTo(replacement)
		n.run(4*time.Second, m)
		newest, applied := m.Rules(), map[string]bool{}
		m.read(func(v *verdict.Verdict) {
			applied[v.Rule] = true
			if p, _ := newest.Delayed(v.From, newest.Delays()); v.From < v.To && v.Rule != fmt.Sprint("shared-", p.Version) {
				t.Errorf("%s: version %d is said to apply at %d, where there is a verdict of %s", name, p.Version, v.From, v.Rule)
			}
		})
		if len(applied) != 3 {
			t.Errorf("%s: there are verdicts of %v", name, applied)
		}
	}
}

func TestVersionsAreKeptUntilEveryShardHasTakenThem(t *testing.T) {
	m := newMember(t)
	var edges [][2]string
	for i := range 1000 {
		edges = append(edges, [2]string{fmt.Sprint("tower-", i), fmt.Sprint("tower-", i+1)})
	}
	n := newNetwork(topology.FromEdges(edges), 1, m)
	add := func(version, keepFrom uint64) Rules {
		next := n.rules(version)
		next.From, next.KeepFrom = int64(version), keepFrom
		m.changeTo(next)
		return m.Rules()
	}
	const away = 30
	for version := uint64(2); version < away; version++ {
		add(version, 2)
	}
	newest := add(away, 2)
	for has := uint64(1); has < away; has++ {
		if next, _ := newest.Next(has); next.Version != has+1 || next.From != int64(has+1) || string(next.Source) != string(n.rules(has+1).Source) {
			t.Fatalf("version %d is followed by %d, from %d", has, next.Version, next.From)
		}
	}
	newest = add(away+1, math.MaxUint64)
	if p, kept := newest.At(5); !kept || p.Version != 5 || len(p.Terms()) > 1000 {
		t.Errorf("once no shard needs it, version 5 has become %d, of %d bytes", p.Version, len(p.Terms()))
	}
}

func TestMaxSilenceChangesAtItsDate(t *testing.T) {
	for _, c := range []struct {
		name, before, after         string
		from, awaitedAt, sealedFrom time.Duration
	}{
		{"lowered", "1h", "1s", 10 * time.Second, 9 * time.Second, 12 * time.Second},
		{"raised too late", "3s", "1h", 10 * time.Second, 2 * time.Second, 5 * time.Second},
		{"raised in time", "3s", "8s", 2 * time.Second, 7 * time.Second, 10 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			const source = "{epsilon: 5ms, max_silence: %s, rules: [{name: clash, over: pairs, processes: [a, b], when: a.x == b.x}]}"
			m := newMember(t)
			s := newStory(t, entry.Version, fmt.Sprintf(source, c.before), m)
			s.send("a", s.now, `"state":{"x":1}`)
			s.send("b", s.now, `"state":{"x":2}`)
			s.rules(fmt.Sprintf(source, c.after), s.now+int64(c.from))
			m.checkpoint()
			m.restart()
			sealed := func() bool {
				info, _ := m.senders.Process("a")
				return info.Sealed
			}
			if s.beat(c.awaitedAt, "b"); sealed() {
				t.Fatalf("a is sealed after %v", c.awaitedAt)
			}
			if s.beat(c.sealedFrom-c.awaitedAt, "b"); !sealed() {
				t.Fatalf("a is not sealed after %v", c.sealedFrom)
			}
		})
	}
}
