package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/second"
)

// a is sealed, the rule is changed, and a then returns with an outage from the older rule's time.
func TestAGapFromBeforeAnUpgradeIsSearchedAgainUnderTheRuleOfItsTime(t *testing.T) {
	bug := knownbug.Open(t, "upgrade-loses-listed-gap")
	source := func(when string) string {
		return "{epsilon: 5ms, max_silence: 2s, rules: [{name: r, over: all, processes: [a, b], when: " + when + "}]}"
	}
	play := func(version byte) []string {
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
		return s.members[0].told(violated)
	}
	if got := play(entry.Version); len(got) != 1 {
		t.Fatalf("with no upgrade the violations are %q", got)
	}
	if len(play(second.EntryVersion)) == 0 {
		bug.Shows("the outage is not reported")
	}
}
