package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// tell saves a reading of the cluster's time, and reports whether one was due.
func (m *member) tell(now int64) bool {
	taken := m.Rules()
	reading, due := taken.Reading(now)
	if due {
		m.propose(func(b *entry.Builder) { b.Reading(reading) })
		m.checkpoint()
		m.restart()
	}
	return due
}

// keptInForceBy saves a frame, and reports whether the newest version then applies before its date.
func (m *member) keptInForceBy(n *network, measured bool) bool {
	f := n.frame(&n.towers[0])
	if !measured {
		f.Measured = event.Measurement{}
	}
	n.now += int64(round)
	f.Measured.Arrived = n.now &^ (event.ArrivalGrain - 1)
	m.propose(func(b *entry.Builder) { b.Frame(&f, 0, nil) })
	taken := m.Rules()
	return taken.KeptInForce()
}

func (m *member) schedule(n *network, version uint64, ahead time.Duration) (date int64) {
	next := n.rules(version)
	next.From, next.Pending = n.now+int64(ahead), true
	m.changeTo(next)
	return next.From
}

func TestADateFallsForTheVerdictsAfterAMeasuredFrame(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	n.run(2*time.Second, m)
	_, earlier := m.Verdicts().Bounds()
	date := m.schedule(n, 2, time.Hour)
	if m.tell(date-1) || m.tell(n.now) || m.keptInForceBy(n, true) {
		t.Fatal("a fall counts, though the date had not come")
	}
	if !m.tell(date) || m.tell(date+1) || m.tell(date-leastFall) || !m.tell(n.now) || m.tell(n.now) {
		t.Fatal("readings are not due just when the date is crossed")
	}
	if m.keptInForceBy(n, false) || !m.keptInForceBy(n, true) {
		t.Fatal("the date does not fall with the first measured frame")
	}
	m.checkpoint()
	m.restart()
	taken := m.Rules()
	for ordinal, want := range map[uint64]uint64{earlier: 1, math.MaxInt64: 2} {
		if p, _ := taken.Delayed(n.now, taken.Delays(ordinal)); p.Version != want {
			t.Errorf("verdict %d is said to be of version %d", ordinal, p.Version)
		}
	}
}

func TestAFallMovesNoChangeThatWasScheduledSince(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	date := m.schedule(n, 2, time.Hour)
	m.tell(date)
	m.tell(n.now)
	m.schedule(n, 3, time.Minute)
	// The first reading is proposed again.
	m.propose(func(b *entry.Builder) { b.Reading(entry.Reading{Version: 2, Now: date}) })
	if m.tell(n.now); m.keptInForceBy(n, true) {
		t.Error("the change was brought forward")
	}
}

func TestAShardThatWasAwayTakesAFallFromAnother(t *testing.T) {
	present, away := newMember(t), newMember(t)
	n := twoTowers(away)
	date := present.schedule(twoTowers(present), 2, time.Hour)
	away.schedule(n, 2, time.Hour)
	missed := func() []entry.Reading {
		taken := away.Rules()
		return taken.MissedFall(n.now, slices.Values([]Rules{present.Rules(), taken}))
	}
	if present.tell(date); missed() != nil {
		t.Fatal("it has missed a fall that nobody saw")
	}
	present.tell(n.now)
	for _, reading := range missed() {
		away.propose(func(b *entry.Builder) { b.Reading(reading) })
	}
	if missed() != nil || !away.keptInForceBy(n, true) || missed() != nil {
		t.Error("it does not take the fall just once")
	}
}
