package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

func TestSkewThatTheThirdReleaseCalledClearIsCorrected(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "old-clear-stands")
	doubts := func(version byte) int {
		m := newMember(t)
		s := newStory(t, version, fmt.Sprintf(bothOn, "[[a, b]]"), m)
		s.send("a", s.now, `"state":{"on":true}`)
		s.send("b", s.now, `"state":{"on":true}`)
		s.beat(time.Second, "a", "b")
		at := s.now + 10e6
		s.send("a", at, fmt.Sprintf(`"state":{"on":true},"hlc":[%d,0]`, at))
		s.send("b", at-600e3, fmt.Sprintf(`"state":{"on":true},"hlc":[%d,1],"received":[{"process":"a","seq":%d,"time":%[1]d,"hlc":[%[1]d,0]}]`, at, s.seqs["a"]))
		s.beat(2*time.Second, "a", "b")
		s.version = entry.Version
		s.beat(2*time.Second, "a", "b")
		return len(m.told(func(v *verdict.Verdict) bool { return v.Reason == verdict.Skew }))
	}
	if got, want := doubts(thirdEntries), doubts(entry.Version); got < want {
		bug.Shows("an upgraded shard has %d of the %d spans of skew", got, want)
	}
}

// The fourth release reports a violation, which ends in b's silence. b returns after the upgrade, or while the bridge serves.
func TestAWitnessWhoseVerdictHasExpiredIsNotReportedAgainAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "upgrade-repeats-witness")
	repeats := func(retain time.Duration, onBridge bool) []string {
		m := newMember(t)
		m.forBridge = true
		s := newStory(t, bridgeEntries, "{epsilon: 5ms, rules: [{name: r, over: all, processes: [a, b], at_least: 2, when: p.on}]}", m)
		s.send("a", s.now, `"state":{"on":true}`)
		s.send("b", s.now, `"state":{"on":true}`)
		for range 20 {
			s.beat(time.Second, "a", "b")
			m.take(nil)
			s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Retain: retain}) })
		}
		left := s.now
		s.beat(8*time.Second, "a")
		fourth := m.replayOn(released.Fourth, replay{})
		if !onBridge {
			m.crossBridge(fourth)
		}
		s.send("b", left+1e9, `"state":{"on":false}`)
		if s.beat(8*time.Second, "a", "b"); onBridge {
			m.crossBridge(fourth)
		}
		return m.told(func(v *verdict.Verdict) bool { return violated(v) && v.Rule != "r" && !v.Extends() })
	}
	if again := slices.Concat(repeats(0, false), repeats(0, true), repeats(2*time.Second, false)); len(again) > 0 {
		t.Fatalf("it is repeated as %q", again)
	}
	if again := repeats(2*time.Second, true); len(again) > 0 {
		bug.Shows("it is repeated as %q", again)
	}
}

func TestAChangeThatTheFourthReleaseProposedKeepsItsDate(t *testing.T) {
	t.Parallel()
	bug, m, heir := knownbug.Open(t, "change-date-moves"), newBatchedMember(t), newBatchedMember(t)
	o := newOffice(impatient, 1, m, heir)
	heir.upgradeJudge(1000)
	o.run(20, 3, "p0", "p1")
	o.save()
	o.write(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 2, Source: m.Rules().Source, From: storyStart}) })
	heir.take(heir.handover())
	date := heir.Rules().From
	if later := m.told(func(v *verdict.Verdict) bool { return v.From >= date }); len(later) > 0 {
		t.Errorf("the change is dated before the saved verdicts %q", later)
	}
	if moved := date - m.Rules().From; moved != 0 {
		bug.Shows("the date moves by %v", time.Duration(moved))
	}
}

func TestAChangeThatTheFourthReleaseWasAskedToHoldForKeepsItsDate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		request uint64
		lasts   time.Duration
		unsure  bool
	}{
		"asked by this release":      {entry.HeldRequest(7), 0, false},
		"after a short hold":         {entry.HeldRequest(0), exemptAfter - storyBeat, false},
		"after rules have judged on": {entry.HeldRequest(7), exemptAfter, true},
		"in another request's hold":  {7, 0, true},
	} {
		for _, rehearsed := range []bool{false, true} {
			m, heir := newBatchedMember(t), newBatchedMember(t)
			o := newOffice(impatient, 1, m, heir)
			heir.upgradeJudge(1000)
			o.run(20, 3, "p0", "p1")
			o.write(func(b *entry.Builder) { b.Hold(entry.Hold{Version: 2, Unchanged: []string{"r"}}) })
			floor := m.Floor()
			for range c.lasts / storyBeat {
				o.tick()
			}
			o.write(func(b *entry.Builder) {
				b.Rules(entry.Rules{Version: 2, Source: m.Rules().Source, From: floor, Decision: entry.Decision{Request: c.request, Floor: floor}})
			})
			if rehearsed {
				o.tickAsReleased()
			}
			if s := heir.Succession(); s.Unsure != c.unsure {
				t.Errorf("%s, and rehearsed (%v), the heir stands at %+v", name, rehearsed, s)
			}
			heir.take(heir.handover())
			if got, want := heir.Rules(), m.Rules(); !c.unsure && (got.From != want.From || got.Since != want.Since) {
				t.Errorf("%s, the date moves by %v", name, time.Duration(got.Since-want.Since))
			}
		}
	}
}

func TestAnHeirCanTakeOverAtASplitThatItHasRehearsed(t *testing.T) {
	t.Parallel()
	bug, m, heir := knownbug.Open(t, "shard-waits-for-old-node"), newBatchedMember(t), newBatchedMember(t)
	o := newOffice(impatient, 1, m, heir)
	heir.upgradeJudge(1)
	o.run(5, 3, "p0", "p1")
	o.write(func(b *entry.Builder) { b.Split(entry.Split{Child: 1, Voters: []uint64{1}, Placement: []byte("two")}) })
	o.tick()
	if heir.Succession().Unsure {
		bug.Shows("it waits to hear from every replica")
	}
}

func TestAnHeirCanTakeOverAtAChangeOfRulesThatNoTickHasFollowed(t *testing.T) {
	t.Parallel()
	bug, m, heir := knownbug.Open(t, "shard-waits-for-old-node"), newBatchedMember(t), newBatchedMember(t)
	o := newOffice(impatient, 1, m, heir)
	heir.upgradeJudge(1)
	o.run(5, 3, "p0", "p1")
	o.write(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 2, Source: m.Rules().Source}) })
	if heir.Succession().Unsure {
		bug.Shows("it waits to hear from every replica")
	}
}
