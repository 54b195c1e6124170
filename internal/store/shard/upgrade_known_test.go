package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/upgrade"
)

func TestADisputeThatTheThirdReleaseWronglyEndedIsOpenedAgain(t *testing.T) {
	t.Parallel()
	bug, m := knownbug.Open(t, "old-dispute-stays-ended"), newMember(t)
	s := &earlyMessage{
		story: newStory(t, upgrade.ThirdEntries, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [a, b], when: a.down && b.down}]}", m),
		fast:  map[string]int64{"a": 2e9, "b": -40e6}, stepped: map[string]int64{}, hlc: event.HLC{L: storyStart + int64(time.Hour)},
	}
	s.pass(time.Second)
	s.save("b", s.save("a"))
	s.pass(time.Second)
	s.step("a", -2*time.Second)
	s.pass(4 * time.Second)
	s.version = entry.Version
	upgraded := s.now
	s.pass(5 * time.Second)
	if spans := m.told(func(v *verdict.Verdict) bool { return v.From > upgraded && v.Status == verdict.Clear }); len(spans) > 0 {
		bug.Shows("with b 40 ms slow, the upgraded shard gives %q", spans)
	}
}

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
	if got, want := doubts(upgrade.ThirdEntries), doubts(entry.Version); got < want {
		bug.Shows("an upgraded shard has %d of the %d spans of skew", got, want)
	}
}

func TestAChangeOfRulesThatNoCheckpointHasKeepsItsDateUnderTheNextJudge(t *testing.T) {
	t.Parallel()
	bug, m, heir := knownbug.Open(t, "change-date-moves"), newBatchedMember(t), newBatchedMember(t)
	o := newOffice(impatient, 1, m, heir)
	heir.upgradeJudge(1000)
	o.run(20, 3, "p0", "p1")
	o.write(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 2, Source: m.Rules().Source, From: storyStart}) })
	heir.take(heir.handover())
	if moved := heir.Rules().From - m.Rules().From; moved != 0 {
		bug.Shows("the date moves by %v", time.Duration(moved))
	}
}
