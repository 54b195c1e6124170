package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// a is sealed, the rule is changed, and a then returns with an outage from the older rule's time.
// The second release erased that rule, so its gap can only stay one.
func TestAGapFromBeforeAnUpgradeIsSearchedAgainIfTheRuleOfItsTimeWasKept(t *testing.T) {
	source := func(when string) string {
		return "{epsilon: 5ms, max_silence: 2s, rules: [{name: r, over: all, processes: [a, b], when: " + when + "}]}"
	}
	play := func(version byte) (violations, doubts []string) {
		s := newStory(t, version, source("p.down"), newMember(t))
		s.send("a", s.now, `"state":{"down":false}`)
		s.send("b", s.now, `"state":{"down":true}`)
		s.beat(time.Second, "a", "b")
		left := s.now
		s.beat(10*time.Second, "b")
		s.rules(source("p.down == true"), s.now+1e6)
		s.beat(7*time.Second, "b")
		s.version = entry.Version
		s.beat(time.Second, "b")
		s.seqs["a"] = 0
		s.send("a", left+1e9, `"incarnation":2,"state":{"down":true}`)
		s.send("a", left+2e9, `"incarnation":2,"state":{"down":false}`)
		s.send("a", s.now, `"incarnation":2,"last":true`)
		s.beat(12*time.Second, "b")
		return s.members[0].told(violated), s.members[0].told(func(v *verdict.Verdict) bool {
			return v.Reason == verdict.Gap && v.From <= left+15e8 && left+15e8 < v.To
		})
	}
	for _, version := range []byte{thirdEntries, entry.Version} {
		if got, _ := play(version); len(got) != 1 {
			t.Errorf("from entries of version %d the violations are %q", version, got)
		}
	}
	if got, doubts := play(secondEntries); len(got) != 0 || len(doubts) != 1 {
		t.Errorf("from the second release the violations are %q, and the outage lies in the gaps %q", got, doubts)
	}
}

// The second version's entry has no date, and that release applied it only from after a's idle time.
func TestAGapFromBeforeAnUpgradeIsNotSearchedUnderALaterRule(t *testing.T) {
	const source = "{epsilon: 5ms, max_silence: 2s, rules: [{name: r, over: all, processes: [a, b], when: %s}]}"
	s := newStory(t, secondEntries, fmt.Sprintf(source, "p.down"), newMember(t))
	s.send("a", s.now, `"state":{"down":false,"idle":false}`)
	s.send("b", s.now, `"state":{"down":true,"idle":true}`)
	s.beat(time.Second, "a", "b")
	left := s.now
	s.beat(10*time.Second, "b")
	s.rules(fmt.Sprintf(source, "p.idle"), 0)
	s.beat(5*time.Second, "b")
	s.rules(fmt.Sprintf(source, "p.gone"), s.now+1e6)
	s.beat(7*time.Second, "b")
	s.version = entry.Version
	s.beat(time.Second, "b")
	s.seqs["a"] = 0
	s.send("a", left+1e9, `"incarnation":2,"state":{"down":false,"idle":true}`)
	s.send("a", left+2e9, `"incarnation":2,"state":{"down":false,"idle":false}`)
	s.send("a", s.now, `"incarnation":2,"last":true`)
	s.beat(12*time.Second, "b")
	if got := s.members[0].told(violated); len(got) != 0 {
		t.Errorf("the violations are %q", got)
	}
}
