package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// a is sealed, and the rule is changed. After the upgrade, a returns with an outage from the older rule's time.
func TestASealOutlastsAnUpgradeAndItsTimeStaysAGap(t *testing.T) {
	source := func(when string) string {
		return "{epsilon: 5ms, max_silence: 2s, rules: [{name: r, over: all, processes: [a, b], when: " + when + "}]}"
	}
	for _, version := range []byte{secondEntries, thirdEntries, bridgeEntries} {
		m := newMember(t)
		m.forBridge = version == bridgeEntries
		s := newStory(t, version, source("p.down"), m)
		s.send("a", s.now, `"state":{"down":false}`)
		s.send("b", s.now, `"state":{"down":true}`)
		s.beat(time.Second, "a", "b")
		left := s.now
		s.beat(10*time.Second, "b")
		s.rules(source("p.down == true"), s.now+1e6)
		s.beat(7*time.Second, "b")
		s.version = entry.Version
		m.crossBridge(replay{})
		if s.send("a", s.now, ""); m.outcome.Results[0].Status != admission.Sealed {
			t.Errorf("from entries of version %d, the sealed incarnation's next event is %v", version, m.outcome.Results[0].Status)
		}
		s.seqs["a"] = 0
		if s.send("a", left+1e9, `"incarnation":2,"state":{"down":true}`); !errors.Is(m.outcome.Results[0].Err, admission.ErrTooOld) {
			t.Errorf("from entries of version %d, the outage gets %+v", version, m.outcome.Results[0])
		}
		s.seqs["a"] = 0
		s.send("a", s.now, `"incarnation":3,"state":{"down":true}`)
		for range 3 * time.Second / storyBeat {
			s.send("a", s.now+1, `"incarnation":3`)
			s.beat(storyBeat, "b")
		}
		covering := m.told(func(v *verdict.Verdict) bool {
			return v.From <= left+15e8 && left+15e8 < v.To && v.Reason == verdict.Gap
		})
		if got := m.told(violated); len(got) != 1 || len(covering) != 1 {
			t.Errorf("from entries of version %d the violations are %q, and the outage lies in the gaps %q", version, got, covering)
		}
	}
}
